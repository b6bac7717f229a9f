# Failover and cold start with 2,000 workers

## Problem

With 2,000 workers, a leader's crash started a failover every 5 s, and 59 of 80 jobs missed their deadline. After a restart of all three
coordinators, no job ran in 130 s, in which 47 leaders were deposed.

All figures are from three coordinators and 2,000 worker processes on 8 cores of a shared machine, from one address. The workers saturate those cores.

## Cause

The first guess was that handshakes block the scheduler's loop. They do not: the loop kept turning, and accepted one connection in each iteration.
It admitted 140 to 300 workers a second. Handshakes were 50% of its profile, and passes over the whole fleet after each few arrivals 18%.

The fault was the accept queue. The shards dialled the new leader at the same moment as the workers, gave up after 2 s, and joined the end
of the queue. The followers' probe, with a timeout of 0.4 s, waited there too. The leader was deposed as silent with 793 workers registered.

## Options

| option | result |
|---|---|
| Standby connections to every scheduler | Chosen. A failover needs no handshake of a worker. It does nothing for a cold start. |
| A shard's time in the accept queue is no silence, for 10 s of a new epoch | Chosen, for cold starts. A port that accepts TCP but completes no handshake is now detected 10 s later. |
| A scheduler port for coordinators alone | The cleanest, but every deployed firewall and proxy would need another port. Not built. |
| Workers dial after a random delay | It needs 7 s or more at the measured rate, which exceeds the target of 5 s. Not built. |

Standby connections bring all Register messages at once, each with up to 8,192 sharing IDs. `RegistrationQueue` processes them in slices
of 20 ms. It also holds those that arrive before the scheduler learns that it leads, so the protocol needs no invitation. A connection serves one
epoch at most, which fences stale commands as before. `Fleet.add_worker` no longer scans the fleet, and fleet reports slow down as the fleet grows.
These three were not measured separately.

## Results

| version | longest gap, s | depositions | failed jobs |
|---|---|---|---|
| Before | over 25, over 21 | 5, 4 | 59 of 80, 27 of 40 |
| Standby connections and paced registrations, under a profiler or tracer | 5.2, 6.2, 6.1 | 0 | 0, 0, 4 of 40 |
| And 0.5 to 1 s before a lost stable connection is dialled again | 3.5 | 0 | 0 of 80 |

The last row is one run, whose jobs took 41.6 s of their deadline of 45 s. The runs of 40 jobs had twice the stripes and a deadline of 40 s. With 300 workers the gap is 0.84 s. After a restart of all coordinators, all 2,000
workers were usable in 31 s, with no deposition, in one run.

The second row missed the target because each worker spent 9 ms of CPU in the first 2.6 s, which fills 8 cores. A trace of one showed eight
refused connections to the dead coordinator, and two fsyncs of an access replica that differed only in its nonce.

## Deadlines

A TCP proxy acknowledges keepalives for a dead peer, so idle workers never left it. Both ends now send heartbeats by themselves, and close
a connection after 22 s without a byte. A ping with a reply would wait behind a large piece. The time of the last byte comes from the kernel, because a
paused process or `SO_RCVLOWAT` leaves bytes unread. Behind a proxy that silently dropped all connections, workers were back after 21 s.
The interval went from 5 s to 8 s, since 2,000 workers have 18,000 connections.

## One address

This is from reading, and a unit test. An address had 32 failed handshakes and 1,024 unfinished ones, so one timeout of each worker behind a NAT
throttled it for 10 minutes. Its burst is now 4 for each identity that has connected from it, and it may have 4,096 unfinished handshakes.

## Open

- On saturated cores, shards are sometimes judged unresponsive for a second or two during the first shares of a batch, which costs time.
- The 10 s allowance and the listen backlog of 4,096 suit fleets up to the number of points. A larger one needs the separate port.
