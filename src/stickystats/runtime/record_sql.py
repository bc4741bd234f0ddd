"""The schema and the statements of `records`, whose docstring describes the tables."""

# By the database version that introduced them.
CREATE_STATEMENTS = {
    2: (
        """CREATE TABLE contents (
            revision INTEGER PRIMARY KEY, key BLOB, checksum INTEGER, value BLOB)""",
        "CREATE INDEX revisions_copy ON contents (revision)",
        "CREATE TABLE keys (key BLOB PRIMARY KEY, revision INTEGER) WITHOUT ROWID",
        "CREATE TABLE keys_copy (key BLOB PRIMARY KEY) WITHOUT ROWID",
        "CREATE TABLE checkpoint (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB)",
    ),
    3: ("CREATE TABLE key_batches (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB)",),
    4: ("CREATE TABLE key_pages (last_key BLOB UNIQUE, checksum INTEGER, body BLOB)",),
}
# One statement is one snapshot, so a concurrent checkpoint cannot make the two copies differ.
SELECT_RANGE = """
SELECT * FROM (SELECT key, revision FROM keys WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3)
UNION ALL
SELECT * FROM (SELECT key, NULL FROM keys_copy WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3)
"""
SELECT_KEY = """
SELECT revision FROM keys WHERE key = ?1 UNION ALL SELECT NULL FROM keys_copy WHERE key = ?1
"""
SELECT_CONTENTS = "SELECT * FROM contents NOT INDEXED WHERE revision >= ? ORDER BY revision LIMIT 1"
SELECT_REVISIONS = """
SELECT * FROM contents NOT INDEXED WHERE revision >= ? AND revision < ? ORDER BY revision
"""
SUM_REVISIONS = """
SELECT count(*), coalesce(sum(revision % 1000003), 0)
FROM contents INDEXED BY revisions_copy WHERE revision >= ? AND revision < ?
"""
SELECT_REPLACED_BY_NEW_KEYS = "SELECT keys.revision FROM new_keys CROSS JOIN keys USING (key)"
INDEX_NEW_KEYS = (
    "INSERT OR REPLACE INTO keys SELECT key, revision FROM new_keys",
    "INSERT OR IGNORE INTO keys_copy SELECT key FROM new_keys",
    "DELETE FROM new_keys",
)
SELECT_REPLACED_BY_STAGED_ROWS = """
SELECT keys.revision FROM contents AS staged CROSS JOIN keys USING (key) WHERE staged.revision >= ?
"""
SELECT_STAGED_KEYS = "SELECT key FROM contents WHERE revision >= ? AND key BETWEEN ? AND ?"
PUBLISH_STAGED_ROWS = (
    """INSERT OR REPLACE INTO keys SELECT key, revision FROM contents
        WHERE revision >= ? ORDER BY key, revision""",
    "INSERT OR IGNORE INTO keys_copy SELECT key FROM contents WHERE revision >= ? ORDER BY key",
)
# A transfer stages a key twice if the leader overwrites it in the meantime.
DELETE_SUPERSEDED_ROWS = """DELETE FROM contents WHERE revision >= ?
    AND revision != (SELECT revision FROM keys WHERE keys.key = contents.key)"""
