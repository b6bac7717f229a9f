# search_misses_real_names

**Found by** the status page's tester, a model.

**How it showed.** Searches for a name with an ideographic or no-break space, of over 100 characters, with its file suffix or with a trailing space found nothing.

**Cause.** A job's name had `_` for every unprintable character, and was cut with no mark. No record holds a suffix, and the search was not trimmed.

**Fix.** Unprintable spaces become spaces, and a cut name ends with an ellipsis. The search of jobs treats its text alike, and matches a cut name by its start. Both searches
are trimmed, and match an input's name followed by a suffix. The part of a name after its 100th character is still found only among the products.

**Cost.** An interrupted batch of 0.2.0 with such names uploads those inputs again.

**Test.** `test_searches_find_real_names_and_the_filters_count_the_matches`, in `tests/client/test_status_page_filters.py`.
