# One cluster was unhealthy 90 s after a disk was wiped

**Found by** a tester, a model, who left no log. **Not reproduced.**

**Tried.** 39 wipes and restarts of one of three coordinators under jobs: after SIGKILL, after SIGTERM, and while it ran. The cluster was healthy within 15 s each time, and no product failed.

**Possible cause.** In two wipes without a restart, the status still named a failed disk after 90 s, with all chunks on the others. That is documented: a missing directory may be a
detached mount. Replication was healthy in both.
