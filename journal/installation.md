# Installing from a wheel and from git, and trimming the manual

A model ran these steps as a new user would, at ccdf1e58, on two busy cores, with an empty home directory and none of the checkout's environment.

## The problem

The tests run the examples against the checkout, each in a fresh directory, with the locked versions of every dependency. A user has none of that.

## What ran

| Installation | Python | Examples | Result |
|---|---|---|---|
| `uv build`, then `pip install` of the wheel, with no extra | 3.11 | Both of the README, `privmm demo`, those of the API page in Python and with curl, the dry run, the status page, a backup, and the first of the command line page | The last one failed. |
| `pip install "privmm[all] @ git+file://localhost/PATH"` | 3.13 | The same | The same |
| That installation | 3.13 | scikit-learn with `--link` and `--top-k`, a long table, Delta and DuckDB streams, and labels of an `.npz` | Right. The logits were within 2e-9 of scikit-learn's. |
| That installation | 3.13 | The operations page on loopback: three coordinators, join tokens, peer ports, an analyst's batch in two parts, the policy, renewal, revocation, `reconcile`, backup and restore, `fleet run`, and the replacement of a coordinator | All passed. |

The README's shell example takes 25 s, nearly all of it to compile the kernels in silence, so the README now says that. The steps that need systemd, `ssh` or Slurm did not run.

**The failure.** The command line page began with `cluster up --workers 30 --collusion-threshold 3`. After the README, the default directory already holds a cluster with T = 1, so that is refused, and so is every later line.
The refusal is right. The example now starts whichever cluster exists, and its test creates the README's cluster first.

**Not privmm's fault.** pip 23.0 takes `privmm[all] @ git+file:///PATH` for a path, because that URL has no host.

The whole suite of ccdf1e58 ran beside this on two other cores: 8,049 tests passed and 28 failed as expected, in 77 minutes.

## Checking the manual

Scripts compared the pages with the program: every name in backticks with the source, the routes with `/openapi.json`, the metrics with `/metrics`, and each benchmark's flags with its `--help`. They also followed every link.
Nothing that the pages named was missing. The table of commands lacked eleven, and `LocalCluster` one argument. One comment in the code had an outdated default. Signatures and limits were compared by reading.

The page on formats had 2,926 words, against a target of half the release's 5,125. Most of the difference was moved and not cut: outputs now have their own page.

## The changelog

It had 14,100 words, of which 6,450 were tables of upgrade steps. Most of the rest named each fixed bug, which [the list of bugs](bugs/README.md) does too.

| Option | Outcome |
|---|---|
| Merge the steps of all releases, and drop those that the input contract supersedes | Rejected. A dropped step cannot be checked mechanically, and a user upgrades from one particular version. |
| **Keep each table row verbatim, and summarize the fixes** | 8,900 words. Wrong scores keep their detail, since users must decide what to compute again. |

A script found all 219 rows unchanged. It also listed each lost sentence with an imperative verb or a new rule. None was an upgrade step, and the rules that still hold moved to the manual.
