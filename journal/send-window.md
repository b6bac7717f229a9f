# The send window on real machines

## Questions, written before the runs

In [the last night](where-the-time-goes.md) the coordinators idled 27% while they dealt the models, and 18 to 25% afterwards.

1. Is the send window the cause of the first? It follows the minimum round trip, and sits at its floor of 1 MiB. One machine has no tunnel, so it cannot show how late a loaded machine's acknowledgements are.
2. What do cells wait for afterwards, when every product is local?

The smallest cluster that can show both has one of the night's coordinators, and 25 machines of four cores. For the first question they run 300 small workers with T = 30, so that a shard has the night's connections and tiles,
and the window alternates every 20 s. For the second they run a sixth of the night: 50 workers with T = 5, and a sixth of the rows.

3. Afterwards: with the changes so far, what do the leader's power cut and replaced workers cost? The workers are the limit, so every second in which they idle lengthens the night.
   A failover needs three coordinators, so that cluster is half of the night's: 150 workers with T = 15, and half of the rows, stopped after about 13 minutes.
4. On that cluster a worker's thread reached 130 GMAC/s, and alone it reaches 230. Are a machine's own cores hardware threads of one another, and does Strassen's algorithm then gain? Four machines show that.
5. Reads are now coalesced for 15 ms, which one machine cannot judge. A sixth of the night alternates that every 40 s while it deals the models.
