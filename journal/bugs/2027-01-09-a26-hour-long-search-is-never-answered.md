# A void whose search takes over an hour is never answered (open)

A26. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It takes billions of attempts with one id. The review did not run it.

**Cause.** A result that is over an hour old is dropped, and the search begins again.

**Suggested fix,** not tried. Keep the result, and search only what has come since. `NearClicks` would need a first stamp and a merge of two results, and `EntryVoids` can only add one hour.
A mistake there voids the wrong click, whereas today it is only refused.

**Test.** The known issue in `SlowVoidsTest`, in which the cluster time moves by over an hour during each search.
