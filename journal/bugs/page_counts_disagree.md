# page_counts_disagree

**Found by** the status page's tester, a model.

| it showed | cause | fix |
|---|---|---|
| "Show all" of 1 failure listed 7 | It searched for the cause's text, which others contained. | A query's `cause` selects by kind, as the groups are formed. "Other causes" selects the rest. |
| The job filters said 380 during a search with 20 matches | They counted all jobs. | The overview has the counts of the search. |
| 10 of 14 stray files were named | Reports held 10 examples. | They hold 100, and the page says how many more there are. |
| An excluded worker had "0 pieces" | Pieces are counted only for a connected worker. | The page and `worker list` show no count for others. |

**Test.** `tests/client/test_status_page_filters.py`.
