# lead_patient_counter

**Found by** the clients tester, a model, as a lead. Beside the dimension coordinate `patient` = 0, 1, ..., the coordinate `patient_id` does not label the scores.

**Not changed.** Each score has its row's own dimension coordinate, as documented and as in 0.2.0. `row_ids="patient_id"` selects the other.
