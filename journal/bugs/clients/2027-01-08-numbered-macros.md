# A numbered macro passed for a click id

**Found by** the independent check of the clients, made by a model.

**How it showed.** `import` took 50 rows whose id was `{sub1}` or `{aff_sub2}` for one click and 49 duplicates, and exited with 0. Trackers carry a click id in just such macros.

**Cause.** The pattern of a macro's name had no digit or hyphen, and in square brackets no small letter. `__SUB1__` never reached it, since any word with a digit counted as ordinary.

**Fix.** All kinds of brackets share one pattern, with hyphens and one number of up to two digits. Any digit at all would refuse a GUID in braces.

**Cost.** A real id such as `[abc]` now needs an apostrophe before it. Listings put that there.

**Test.** Six new cases of `FileReadingTest.refusesWhatAProgramLeftInPlaceOfAnIdUnlessItIsGuarded` failed before.
