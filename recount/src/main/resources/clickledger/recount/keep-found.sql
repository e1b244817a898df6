-- An index holds only the start of each hash, so it also leads to rows of other ids.
INSERT INTO ${old}
SELECT DISTINCT *, ${batch} FROM found ANTI JOIN ${old} USING (position)
WHERE hash_of(click_id) IN (SELECT id_hash FROM wanted)
