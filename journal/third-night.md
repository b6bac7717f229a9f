# The night on the peer paths

## Question, written before the run

How long do the 400 full-size jobs take on 24 trusted cores, clients included, with dealing, collecting and locality? [A quarter of the fleet](peer-paths-trial.md) cannot say: T = 30, 40 Bs on each worker's disk,
45,000 peer connections and the scheduler's load exist only at full size, and a coordinator's rate falls with its number of peer machines. The cluster has six coordinators of 4 cores, and 150 machines of 4 cores with two workers each.
The simulator predicts 37 to 41 minutes.
