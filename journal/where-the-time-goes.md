# Where the night's time goes

## Question, written before the runs

[The third night](third-night.md) recorded the coordinators' CPU time, and of the workers only that they were "97% busy". What do the workers do and wait for in each phase, how long is each phase's tail, and
which machines are last? Did the tuning after that night shorten the first cohort? One machine cannot hold 300 workers with 12 GB of shares each, and a quarter of the fleet has other codes and no first cohort of this size.
So the first run has the whole cluster and full-size jobs, but only three of the ten cohorts. The whole night follows once, after the changes that the first run suggests.
