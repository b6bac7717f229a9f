# The simulated night

A model did this work.

## Prediction for the second whole night

Two seeds of `benchmarks.simulation night --shared-cores --scale-down 6` on commit fa495bc5. They started before that night did, and this was written before its phases were known.

| | Predicted |
|---|---|
| The first cohort is uploaded | 22 s |
| 90% of the workers hold all models | 406 and 409 s, with the coordinators saturated and the workers 40% idle |
| Jobs 80, 200 and 320 end | 625, 1,190 and 1,717 s |
| The last job ends | **2,054 and 2,053 s, or 34.2 minutes** |
| After the models | 4.5 s a job, with the workers 4% idle and the coordinators 85% busy |
| Payload at the coordinators | 8.4 GB a job: 4.8 of results, 2.7 of shares, and 0.9 of inputs and projections |
