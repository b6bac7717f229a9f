# counter_override_differs_by_side

**Found by** the third files tester, a model. With the same coordinates on both sides, reordered or selected weights gave wrong scores or a
refusal. A regression of one_based_coordinate_hides_feature_names.

**Cause.** Each reader chose one coordinate without knowing the other side. Only the side that was still a counter took its auxiliary labels.

**Fix.** The labels now hold every candidate, in two optional fields, and client/coordinate_matching.py chooses when it has both sides. It refuses two orders.
Over 15,661 generated pairs of layouts, orders and containers:

| version | right | refused | wrong |
|---|---|---|---|
| 6515fbe | 7,765 | 3,634 | 4,262 |
| ff46f47 | 6,060 | 8,453 | 1,148 |
| this fix | 13,577 | 2,084 | 0 |

**Cost.** 672 pairs that 6515fbe scored correctly are refused, 250 of them also scored by ff46f47. Nearly all of the 250 have two numberings that disagree, such as a reordered
dimension beside a new `index`. A submission that aligns weights reads the labels of each cohort.

**Test.** tests/client/test_coordinate_matching.py, above all the seeded `test_scores_are_right_or_refused`.
