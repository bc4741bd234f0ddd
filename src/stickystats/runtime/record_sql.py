"""The schema and the statements of `records`, whose docstring describes the tables."""

VERSION_2_SCHEMA = (
    "CREATE TABLE contents (revision INTEGER PRIMARY KEY, key BLOB, checksum INTEGER, value BLOB)",
    "CREATE INDEX revisions_copy ON contents (revision)",
    "CREATE TABLE keys (key BLOB PRIMARY KEY, revision INTEGER) WITHOUT ROWID",
    "CREATE TABLE keys_copy (key BLOB PRIMARY KEY) WITHOUT ROWID",
    "CREATE TABLE checkpoint (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB)",
)
CREATE_BATCHES = "CREATE TABLE key_batches (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB)"
# One statement is one snapshot, so a concurrent checkpoint cannot make the two copies differ.
SELECT_RANGE = """
SELECT * FROM (
    SELECT keys.key, keys.revision, checksum, value FROM keys LEFT JOIN contents USING (revision)
    WHERE keys.key >= ?1 AND keys.key < ?2 ORDER BY keys.key LIMIT ?3)
UNION ALL
SELECT * FROM (
    SELECT key, NULL, NULL, NULL FROM keys_copy WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3)
"""
SELECT_KEY = """
SELECT keys.revision, checksum, value FROM keys LEFT JOIN contents USING (revision)
WHERE keys.key = ?1
UNION ALL SELECT NULL, NULL, NULL FROM keys_copy WHERE key = ?1
"""
INDEX_NEW_KEYS = (
    """DELETE FROM contents WHERE revision IN (
        SELECT keys.revision FROM new_keys CROSS JOIN keys USING (key))""",
    "INSERT OR REPLACE INTO keys SELECT key, revision FROM new_keys",
    "INSERT OR IGNORE INTO keys_copy SELECT key FROM new_keys",
    "DELETE FROM new_keys",
)
PUBLISH_STAGED_ROWS = (
    """DELETE FROM contents WHERE revision IN (
        SELECT keys.revision FROM contents AS staged CROSS JOIN keys USING (key)
        WHERE staged.revision >= ?)""",
    """INSERT OR REPLACE INTO keys SELECT key, revision FROM contents
        WHERE revision >= ? ORDER BY key, revision""",
    "INSERT OR IGNORE INTO keys_copy SELECT key FROM contents WHERE revision >= ? ORDER BY key",
)
# A transfer stages a key twice if the leader overwrites it in the meantime.
DELETE_SUPERSEDED_ROWS = """DELETE FROM contents WHERE revision >= ?
    AND revision != (SELECT revision FROM keys WHERE keys.key = contents.key)"""
