# `credits send` entered a charge as a credit (K104)

**Found by** the independent check of the clients.

**How it showed.** A row of 80 USD with `Transaction Type=Debit`, `is_debit=true`, `sign=-` or `type=Debit Memo` lowered the bill, and the command exited with 0. The API refused the same rows.

**Cause.** The command dropped the columns that it didn't read, so the API's check never saw them. Its own check knew two names and three words, and passed any other.

**The same mistake elsewhere.** `credits send` also dropped `dry_run` and `amount`, and `void` dropped `dry_run`, `percent` and `account`. The API itself missed `Transaction Type` when it was spelt with a space.

**Fix.** `StrayField` is the one list, which the API's readers and both commands ask. A row keeps its values in such columns. A direction passes only with a word that is known to agree with the sign.
[The decision](../../decisions/no-field-is-dropped.md#files) has the exceptions.

**Cost.** A vendor's file with a harmless `campaign` column is now refused until that column is deleted.

**Tests.** `MoneyColumnsTest`, and two more names in `CreditGatewayTest`. Three tests of `FileReadingTest` used `sub_id` as an idle column, which the API refuses; it is now `job_id`.
