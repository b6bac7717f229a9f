# Enrollment at boot

**Problem.** Every machine needed an ssh from the holder of the CA key, and 24-hour certificates would have needed
another each day. A reusable join secret is ruled out: one machine could enroll T + 1 times. Options marked "not
built" were rejected by reasoning.

## What a token is

| Option | Result |
|---|---|
| A random secret, with its hash in the store | Not built: it needs a port that accepts anonymous peers, and a running cluster to create one. |
| A whole worker credential | Not built: the key would be in the provider's user data, and nothing makes it single-use. |
| A short-lived certificate and key from the root, for one name and point | Chosen. Every port stays mutual TLS, and expiry and foreign tokens fail in the handshake. It has 1,300 characters. |

Single use is one compare-and-swap on the token's serial, which stores the worker's public key. The worker writes its
key first, so a lost reply or a crash repeats the same request. Because the root fixes the point, a token that is
replayed against an empty store gives no second share.

## Who signs

| Option | Result |
|---|---|
| The operator's machine, polling for requests | Not built: no worker could boot while it is off. |
| An intermediate under the root | Impossible for existing clusters, whose roots have a path length of 0. |
| A second authority in the metadata store | Not built: a lost store would lock out the fleet, and backups would hold the key. |
| A second, self-signed authority in each coordinator's credential | Chosen. A name constraint limits it to `OU=worker`; a test confirms that OpenSSL enforces that on a trust anchor. |

Renewal is a permission by name, which the worker fetches. Self-renewal would let a stolen disk live forever. The
routes are on the API port, because only the main process has the store, so that port must be open to workers.

## The worker issuer's limits

The name constraint admits every subject that *starts* with `OU=worker`, and the parser kept the *last* OU, so `OU=worker, OU=client`
was an operator. Any repeated attribute is now refused. The parser also refuses other roles from the issuer by itself, so that this
does not rest on how OpenSSL treats a trust anchor.

## An expired worker

Its name was refused as enrolled, so its machine got a new name and a second point. The obvious rule, to accept a name once the registry
shows it as expired, fails in the usual case: `reconcile` keeps extending a listed machine that is switched off and fetches nothing. Nor does the
registry know when a token was used. So a name is accepted once its last credential has expired or is a day old. Accepting one too early
only gives two machines one point, and the second is refused while the first is connected. A revoked name stays refused.

## A wrong list

`reconcile` revokes for good, and a list that was cut after its first line revoked 9 of 10 working machines.

| Guard | Result |
|---|---|
| Limit the number of revocations | Not built: a provider does reclaim most of a fleet at once. |
| Never revoke a connected worker | Not built: a stolen disk is connected. |
| Refuse a list that omits over a tenth of the connected workers | Chosen. Reclaimed machines are offline, so an ordinary run never meets it. |

During a failover every worker is offline, which would pass any list, so a fleet with no connected worker needs the option too. A refused run still renews the
listed workers: otherwise a timer that fails for a day would end the fleet. A newcomer is kept for 15 minutes from its enrollment or its join, for which
the registry's version 3 records the time of issue. The token's expiry was the first idea for that, and would have spared a reclaimed machine for up to a day.

## Measured

Three runs on a shared 32-core VM at a load average of 60: three coordinators, T = 30, and 300 forked
`privmm worker run --join` processes that start together (`tests/deploy/join_fleet.py`).

| Step | Time |
|---|---|
| Creating 300 tokens | 0.09-0.11 s |
| First join to last join | 2.2-3.8 s |
| First join to 300 active | 2.5-4.6 s |
| Reconciling to 150 workers, while a client multiplies | 0.30-0.47 s, and 0.40-0.66 s until all 150 were disconnected |

All 12 products were exact.
