# The peer paths on a fifth of the fleet

## Question, written before the run

On one machine the peer paths run only with small cells, and all workers share 32 cores and no tunnel. At the night's cell size, with a core or two for each worker,
how do direct, dealt, and dealt and collected compare, and what limits each? One machine cannot hold 60 workers with 2.7 GB of shares each, nor give them 120 cores.

The smallest cluster that keeps each worker's load as in the night has a fifth of everything: 60 workers, T = 6, and jobs of 40,000 x 20,000 x 4,000.
It has three coordinators of two cores, each with one `--part`, and 30 machines of four cores with two workers each.
