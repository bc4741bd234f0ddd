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


@pytest.mark.parametrize("has_similar_ids", [True, False])
def test_crosswalk_that_omits_an_identifier_is_refused(tmp_path, has_similar_ids):
    inputs = INPUTS + format_table("crosswalk", old_id=IDENTIFIER, new_id=IDENTIFIER)
    first, second = ("001", "002") if has_similar_ids else ("077", "088")
    files = create_files("") | {
        "visits.csv": f"id,patient,site\nV-1,{first},1\nV-2,{second},2\n",
        "crosswalk.csv": f"old_id,new_id\n{first},1\n",
    }
    joins = "visits LEFT JOIN crosswalk ON patient = old_id JOIN person"
    sql = f"{SELECT} {joins} ON mrn = coalesce(new_id, patient) GROUP BY ALL"
    with pytest.raises(LoadError, match="format"):
        load_query(tmp_path, sql, files, inputs)


COUNT_VISITS = "SELECT mrn AS id, count(patient) AS x FROM person LEFT JOIN {} GROUP BY ALL"


@pytest.mark.parametrize("prefix", ["00", "mrn-0", "P77"])
@pytest.mark.parametrize(
    ("statements", "join"),
    [
        ("", "visits ON upper(patient) = mrn"),
        ("", "visits ON md5(patient) = md5(mrn)"),
        ("", "visits ON patient || '' = mrn AND visits.id LIKE 'V%'"),
        ("", "visits ON list_contains([patient], mrn)"),
        ("", "visits ON patient BETWEEN mrn AND mrn"),
        ("", "(SELECT COLUMNS('pat.*') FROM visits) ON patient = mrn"),
        ("CREATE MACRO clean(v) AS trim(v);", "visits ON clean(patient) = mrn"),
        ("CREATE MACRO v() AS TABLE FROM visits;", "v() ON patient = mrn"),
        ("CREATE TABLE v AS PIVOT visits ON id GROUP BY patient;", "v ON patient = mrn"),
        (
            "CREATE TABLE v(patient TEXT); INSERT INTO v SELECT site FROM visits;",
            "v ON patient = mrn",
        ),
        ("CREATE TABLE v AS FROM visits; UPDATE v SET id = '';", "v ON patient = mrn"),
        ("BEGIN; CREATE TABLE v AS FROM visits; COMMIT;", "v ON upper(patient) = mrn"),
    ],
)
def test_join_of_two_formats_is_refused_whatever_its_syntax(tmp_path, statements, join, prefix):
    sql = statements + COUNT_VISITS.format(join)
    assert sorted(load_query(tmp_path, sql, create_files(""), INPUTS)) == [0, 1, 1]
    with pytest.raises(LoadError, match=r"compares identifiers such as .*visits\.patient"):
        load_query(tmp_path, sql, create_files(prefix), INPUTS)


def test_rebinding_does_not_probe_joins(tmp_path):
    sql = COUNT_VISITS.format("visits ON upper(patient) = mrn")
    assert load_query(tmp_path, sql, create_files("00"), INPUTS, is_rebinding=True) == [0, 0, 0]


def test_join_is_refused_if_only_the_padded_identifiers_miss(tmp_path):
    files = {
        "person.csv": "mrn,site\n" + "".join(f"{key},1\n" for key in range(95, 300)),
        "visits.csv": "id,patient,site\n" + "".join(f"V-1,{key:03},1\n" for key in range(95, 300)),
    }
    with pytest.raises(LoadError, match="compares identifiers such as"):
        load_query(tmp_path, COUNT_VISITS.format("visits ON upper(patient) = mrn"), files, INPUTS)


@pytest.mark.parametrize(
    "value",
    [
        "count(DISTINCT v.id)",
        "arg_max(1, v.id)",
        "count(*) FILTER (v.id LIKE 'V-%')",
        "max(v.id[3:]::INT) * 0 + 1",
        "(min(v.id) = max(v.id))::INT",
    ],
)
def test_unrelated_identifiers_may_be_similar(tmp_path, value):
    sql = f"SELECT mrn id, {value} x FROM person JOIN visits v ON upper(patient) = mrn GROUP BY ALL"
    assert load_query(tmp_path, sql, create_files(""), INPUTS) == [1, 1]


@pytest.mark.xfail(strict=True, reason="the control also changes the converted join")
def test_join_beside_a_converted_one_is_refused(tmp_path):
    joins = "visits a ON ltrim(a.site, '0') = mrn LEFT JOIN visits b ON upper(b.patient) = mrn"
    sql = f"SELECT mrn id, count(a.id) + count(b.id) x FROM person JOIN {joins} GROUP BY ALL"
    with pytest.raises(LoadError):
        load_query(tmp_path, sql, create_files("00"), INPUTS)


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
