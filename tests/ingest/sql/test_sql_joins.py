"""Identifiers that a query compares need one format."""

import pytest

from stickystats.ingest.draft.inputs import draft_inputs
from stickystats.store.options import LoadError
from tests.support.queries import IDENTIFIER, format_table, load_query, write_export

INPUTS = format_table("person", mrn=IDENTIFIER, site=IDENTIFIER)
INPUTS += format_table("visits", id=IDENTIFIER, patient=IDENTIFIER, site=IDENTIFIER)
SELECT = "SELECT mrn AS id, count(*) AS x FROM "


def create_files(zeros):
    """`visits.id` always has another format."""
    visits = "".join(f"V-{key},{zeros}{key},{zeros}{key}\n" for key in (1, 2))
    return {"person.csv": "mrn,site\n1,1\n2,2\n3,3\n", "visits.csv": f"id,patient,site\n{visits}"}


@pytest.mark.parametrize(
    "sql",
    [
        SELECT + "person p JOIN visits v ON v.patient = p.mrn GROUP BY ALL",
        SELECT + "person, Visits WHERE MRN = patient GROUP BY ALL",
        SELECT + "person JOIN visits ON person.site = visits.site GROUP BY ALL",
        SELECT + "person JOIN visits USING (site) GROUP BY ALL",
        *(
            f"{SELECT} person JOIN visits ON {expression} = mrn GROUP BY ALL"
            for expression in [
                *("trim(patient)", "patient::VARCHAR", "CAST(patient AS TEXT)"),
                *("coalesce(patient, '')", "nullif(rtrim(patient), '')", "if(true, patient, NULL)"),
                "CASE WHEN id > '' THEN patient END",
            ]
        ),
        SELECT + "person WHERE mrn IN (SELECT max(site) FROM visits GROUP BY id) GROUP BY ALL",
        SELECT + "person JOIN (SELECT first_value(site) OVER (PARTITION BY id) s FROM visits) "
        "ON s = mrn GROUP BY ALL",
        SELECT + "person NATURAL JOIN (FROM visits) GROUP BY ALL",
        SELECT + "person WHERE mrn IN (SELECT site FROM visits) GROUP BY ALL",
        SELECT + "person WHERE EXISTS (FROM visits v WHERE v.patient = mrn) GROUP BY ALL",
        f"WITH v AS (FROM visits) {SELECT} person JOIN v ON v.patient = mrn GROUP BY ALL",
        f"CREATE VIEW t AS {SELECT} person JOIN visits ON patient = mrn GROUP BY ALL; FROM t",
        SELECT + "person WHERE site IN (SELECT site FROM visits) GROUP BY ALL",
        SELECT + "person WHERE (1, site) IN (SELECT 1, site FROM visits) GROUP BY ALL",
        SELECT + "person p WHERE EXISTS (FROM visits WHERE site = p.site) GROUP BY ALL",
        SELECT + "person p JOIN (SELECT site FROM visits) v ON v.site = p.site GROUP BY ALL",
        SELECT + "person p JOIN (SELECT site AS s FROM visits) ON s = p.site GROUP BY ALL",
        SELECT + "person p, LATERAL (FROM visits WHERE site = p.site) GROUP BY ALL",
        SELECT + "person JOIN (SELECT site FROM person) USING (site) JOIN visits USING (site) "
        "GROUP BY ALL",
        SELECT + "person JOIN (FROM visits UNION FROM visits) USING (site) GROUP BY ALL",
        f"WITH v AS (SELECT site FROM visits) {SELECT} person JOIN v USING (site) GROUP BY ALL",
        f"CREATE VIEW v AS FROM visits; {SELECT} person JOIN v USING (site) GROUP BY ALL",
        f'CREATE TEMP TABLE "V"(a) AS SELECT site FROM visits; {SELECT} person JOIN v ON a = site '
        "GROUP BY ALL",
        "SELECT site id, 1 x FROM (SELECT site FROM person INTERSECT SELECT site FROM visits)",
        f"CREATE TABLE t(id TEXT, x INT); INSERT INTO t {SELECT} person JOIN visits USING (site) "
        "GROUP BY ALL; FROM t",
    ],
)
def test_join_of_two_formats_is_refused(tmp_path, sql):
    assert load_query(tmp_path, sql, create_files(""), INPUTS) == [1, 1]
    with pytest.raises(
        LoadError, match=r"visits\.csv.*'(patient|site)': the key '001' has another"
    ):
        load_query(tmp_path, sql, create_files("00"), INPUTS)


@pytest.mark.parametrize(
    ("prefix", "join"),
    [
        ("", "visits ON ltrim(patient, '0') = mrn"),
        ("", "visits ON patient::INT::VARCHAR = mrn"),
        ("", "visits ON patient::BIGINT = mrn::BIGINT"),
        ("", "visits ON if(patient LIKE '0%', patient[3:], patient) = mrn"),
        ("", "(SELECT ltrim(site, '0') AS site FROM visits) USING (site)"),
        ("", "(SELECT ltrim(site, '0') FROM visits) v(patient) ON patient = mrn"),
        ("WITH v(patient) AS (SELECT ltrim(site, '0') FROM visits) ", "v ON v.patient = mrn"),
        ("WITH visits AS (SELECT site[3:] AS site FROM visits) ", "visits v ON v.site = mrn"),
        ("CREATE VIEW v AS SELECT * REPLACE site[3:] AS site FROM visits;", "v USING (site)"),
        ("", "(SELECT * RENAME site AS s, site[3:] AS site FROM visits) USING (site)"),
        ("", "(SELECT * EXCLUDE site, site[3:] AS site FROM visits) USING (site)"),
        ("CREATE TABLE v AS FROM visits; UPDATE v SET site = site[3:];", "v USING (site)"),
        ("", "(VALUES ('1'), ('2')) v(s) ON s IN (SELECT site FROM person) AND s = site"),
    ],
)
def test_query_can_convert_the_format_itself(tmp_path, prefix, join):
    sql = f"{prefix}{SELECT} person JOIN {join} GROUP BY ALL"
    assert load_query(tmp_path, sql, create_files("00"), INPUTS) == [1, 1]


def test_join_on_the_key_of_a_full_join_is_refused(tmp_path):
    joins = (
        "visits a FULL JOIN visits b ON a.patient = b.patient "
        "JOIN person ON mrn = coalesce(a.patient, b.patient, c.old_id)"
    )
    inputs = INPUTS + format_table("crosswalk", old_id=IDENTIFIER)
    files = create_files("00") | {"crosswalk.csv": "old_id\n001\n"}
    with pytest.raises(LoadError, match="format"):
        load_query(tmp_path, f"{SELECT} crosswalk c, {joins} GROUP BY ALL", files, inputs)


@pytest.mark.xfail(strict=True, raises=LoadError, reason="every branch must have the key's format")
@pytest.mark.parametrize(
    "expression",
    [
        "coalesce(new_id, patient)",
        "if(old_id IS NULL, patient, new_id)",
        "CASE WHEN old_id IS NULL THEN patient ELSE new_id END",
    ],
)
def test_query_can_map_the_format_with_a_crosswalk(tmp_path, expression):
    inputs = INPUTS + format_table("crosswalk", old_id=IDENTIFIER, new_id=IDENTIFIER)
    files = create_files("00") | {"crosswalk.csv": "old_id,new_id\n001,1\n002,2\n"}
    joins = f"visits LEFT JOIN crosswalk ON patient = old_id JOIN person ON mrn = {expression}"
    assert load_query(tmp_path, f"{SELECT} {joins} GROUP BY ALL", files, inputs) == [1, 1]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT mrn AS id, 1{' + 0' * 700} AS x FROM person",
        "CREATE TABLE t AS PIVOT (SELECT mrn id, 'x' k FROM person) ON k; FROM t",
        "CREATE MACRO one() AS 1; CREATE TABLE t AS (FROM person); SELECT mrn id, one() x FROM t",
    ],
    ids=["deep", "pivot", "macro"],
)
def test_statement_without_a_syntax_tree_still_runs(tmp_path, sql):
    assert load_query(tmp_path, sql, create_files(""), INPUTS) == [1, 1, 1]


def test_draft_keeps_a_reference_to_another_name_that_no_value_satisfies(tmp_path):
    files = {
        "person.csv": "id,age\n" + "".join(f"{key},40\n" for key in range(1, 50)),
        "visits.csv": "patient_id,cost\n" + "".join(f"{key:05},7\n" * 2 for key in range(1, 50)),
    }
    draft = draft_inputs([write_export(tmp_path, files)])
    assert 'references = "person.id"' in draft.text
    assert "a load will fail" in draft.warnings[0]


def test_crosswalk_that_omits_an_identifier_is_refused(tmp_path):
    inputs = INPUTS + format_table("crosswalk", old_id=IDENTIFIER, new_id=IDENTIFIER)
    files = {
        "person.csv": "mrn,site\n5001,1\n5002,1\n",
        "visits.csv": "id,patient,site\n1,L01,1\n2,L02,1\n",
        "crosswalk.csv": "old_id,new_id\nL01,5001\n",
    }
    joins = "visits LEFT JOIN crosswalk ON patient = old_id JOIN person"
    sql = f"{SELECT} {joins} ON mrn = coalesce(new_id, patient) GROUP BY ALL"
    with pytest.raises(LoadError, match="format"):
        load_query(tmp_path, sql, files, inputs)


def test_only_one_side_of_a_join_may_have_leading_zeros(tmp_path):
    files = {
        "person.csv": "mrn,site\n5001,1\n5002,1\n",
        "visits.csv": "id,patient,site\nV-1,5001,1\nV-2,0007,1\n",
    }
    sql = f"{SELECT} person JOIN visits ON patient = mrn GROUP BY ALL"
    assert load_query(tmp_path, sql, files, INPUTS) == [1]


def test_query_on_two_formats_can_change_the_search_path(tmp_path):
    statements = (
        "CREATE SCHEMA work; CREATE TABLE work.p AS FROM person; "
        "CREATE TABLE work.v AS FROM visits; USE work;"
    )
    sql = f"{statements} {SELECT} p JOIN v ON patient = mrn GROUP BY ALL"
    assert load_query(tmp_path, sql, create_files(""), INPUTS) == [1, 1]
