# A copy of a wrong file can outvote the sound replica (open)

A21. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** One replica makes a run or checkpoint wrongly, and another copies it. The two then outvote the third, and a day may never seal. The review did not run it.

**Cause.** By the manual, a copied file votes as if it had been computed.

**Suggested fix,** not tried. Give a copied file no vote.

**Test.** None yet.
