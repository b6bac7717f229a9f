# Four contradictions in the API's documentation

**Found by** a model that compared the documents with each other. In each case the behaviour is needed, and `docs/api.md` described it wrongly.

| It said | But | Outcome |
|---|---|---|
| No part of a failed job is delivered. | A `consumer` reads blocks while its job runs. | Each such block has passed the end-to-end check, and the iterator raises in place of the rest. No file or array holds a part. Holding every product until its job ends would put it on the client's disk, which a consumer exists to avoid. |
| After `InvalidInputError`, nothing was acknowledged. | A scaled product is refused when it is read. | Its tolerance depends on its scores, so the job must run first. The call that raises still stores nothing, and `multiply` deletes its job. |
| Workers do not learn of a refusal in a batch. | Reruns and timing show it. | That is [an open bug](values_show_to_workers.md), with expected failures. At the defaults, the client now recomputes nearly all products that it used to refuse. |
| Only the submitting call can read a scaled job. | A rerun of a batch collects it. | A rerun derives the same centres from the same inputs, which it verifies first. Any other reader is refused, now [over HTTP too](http_scaled_product.md). |
