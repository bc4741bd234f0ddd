# `--omop` ignored `--null FIELD=TOKEN`

**Found by** an independent tester (a model).

**Symptom.** `--null value_as_number=9999` was accepted, and 9999 loaded as a result.

**Cause.** Tokens were looked up by the schema's name, never for ids, and `check_null_columns` was not called.

**Fix.** A token applies under the field's name or the column's, also to ids and reference tables. Any other name is refused. `NA` in an
id now needs `--null`, as in any other column.

**Test.** `test_null_token_equals_an_empty_field` in `tests/ingest/omop/test_fields.py`, and `test_null_tokens` in `tests/ingest/test_loader_agreement.py`.
