# lead_text_variants

**Tried by** the fixer of the formats, a model: 222 generated variants of five small tables (with IDs, without, headerless, one column, and weights in
TSV), as spreadsheets and people save them, were read with `open_source`.

**Result.** None gave a wrong value, and each refusal named a line or a cause. A headerless table whose last column is empty loses that column, as
documented for a final delimiter. Nothing was changed.
