# The last record of requests under faults

Testers, who were models and wrote no fix, wrote the recorder and its checker. A fixer ran them on 0.3.3 without its two last fixes, which are in the client.
Six runs shared one machine at a load average of 200 to 300. They had 520 faults of nodes and disks, 185 of clients, and 101,365 requests, with 1, 3 and 5 coordinators, and once 300 workers with T = 30.
**The checker found no lost data and no wrong answer, but three runs failed.** Nothing below was fixed, and the record was not repeated.

| Run | Violation | State |
|---|---|---|
| Three coordinators | Requests failed for over 30 s while the link of etcd's leader dropped large packets. Expiry was late. | Repeated later: [etcd_leader_drops_large_packets](etcd_leader_drops_large_packets.md). |
| The same | An added coordinator refused to start, since the policy had changed after its configuration was written. | Its error names the remedy, which the harness does not apply. The run ended early, without its final checks. |
| Stored masks | No job ended for 45 s during a slow disk. | Probably [slow_member_delays_uploads](slow_member_delays_uploads.md). |
| Stored masks, and nine small workers | Six jobs and four batches missed deadlines of 150 s, and one `multiply` took 147 s. | Also seen [before](child_request_logs_assertion.md). Overload is suspected and not shown. No test. |

At 8e9fecd, every promise of the audit held in a run with five of each kind of coordinator fault, and 13,554 succeeded jobs. The suite passed on two cores in 61 minutes.
`benchmarks.scoring` met the tolerance, and excluded exactly its 30 liars.
