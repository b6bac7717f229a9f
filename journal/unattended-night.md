# The unattended night

## Question, written before the run

Does the whole night run with no help by hand, through the leader's power cut and ten replaced workers, in 30 minutes on the same 24 trusted cores, and in under 10 GB a job?
[Half of the cluster](send-window.md) cannot say: six parts' models compete for a worker's memory, its disk fills only with 40 models and four cohorts, and a coordinator's rate falls with its number of peers.
The cluster has six coordinators of 4 cores, 150 machines of 4 cores with two workers each, and five more for the replacements. The leader loses power at 840 s, for 30 s, and the workers are replaced at 1,050 s.
From half of the cluster I expect 32 to 34 minutes, because the workers multiplied at only 130 GMAC/s a thread there.

A second question, written in minute 35: this night is slower than [the last](where-the-time-goes.md). Is that the machines, or the code? Only these machines can say. So after the night they time BLAS, and run the first nine minutes with 0.4.0.
