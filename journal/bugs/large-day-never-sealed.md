# A plain day of 50 million attempts never sealed

**Found by** two days of the default traffic on one node. Each recount ended in DuckDB's internal error "dict-surviving cache: global dictionary
column 0 changed identity", also after a restart. Half the traffic sealed, and so had other large days.

**Fix.** `Database` sets `enable_caching_operators = false`, for the recount, `verify` and all else that opens DuckDB.
