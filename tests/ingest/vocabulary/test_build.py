"""Building, reading and searching a vocabulary file."""

import pytest

from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.query.errors import InvalidRequest
from stickystats.store.options import LoadError
from stickystats.store.vocabulary.blocks import open_complete_file
from stickystats.store.vocabulary.layout import InvalidVocabulary
from stickystats.store.vocabulary.reader import VocabularyFile
from stickystats.store.vocabulary.search import find_concepts, search_concepts

ATHENA_TABLES = {
    "CONCEPT": """CONCEPT_ID,concept_name,domain_id,vocabulary_id,concept_code,invalid_reason
1,metformin,Drug,RxNorm,6809,
20,"Metformin 500 MG Oral Tablet,Drug,RxNorm,861007,
3,metformin withdrawn,Drug,RxNorm,5,D
4,Ménière's disease,Condition,ICD10CM,H81.0,
5,Vestibular disorders,Condition,ICD10CM,H81,
6,Package,Drug,NDC,0002-1433,""",
    "CONCEPT_ANCESTOR": """ancestor_concept_id,descendant_concept_id,min_levels_of_separation
1,1,0
1,20,1
1,3,2""",
    "CONCEPT_RELATIONSHIP": """concept_id_1,concept_id_2,relationship_id,invalid_reason
6,20,Maps to,
5,20,Maps to,D
4,20,Is a,""",
}


def build_athena_file(directory, row_step=1, **tables):
    (directory / "athena").mkdir(parents=True)
    for name, text in (ATHENA_TABLES | tables).items():
        header, *rows = text.replace(",", "\t").splitlines()
        (directory / "athena" / f"{name}.csv").write_text("\n".join([header, *rows[::row_step]]))
    build_vocabulary(directory / "athena", directory / "file")
    return directory / "file"


def test_row_order_does_not_change_the_file(tmp_path):
    first, second = build_athena_file(tmp_path / "a"), build_athena_file(tmp_path / "b", -1)
    assert first.read_bytes() == second.read_bytes()
    first.write_bytes(first.read_bytes()[:-1])
    with pytest.raises(InvalidVocabulary, match="damaged"):
        open_complete_file(first)


def test_expansion_and_search(tmp_path):
    file = VocabularyFile(build_athena_file(tmp_path))
    assert list(file.iterate_descendants("omop", ["1", "999"])) == ["20"]
    assert list(file.iterate_descendants("rxnorm", ["6809"])) == ["861007"]
    assert list(file.iterate_descendants("icd10", ["H81"])) == ["H81.0"]
    assert list(file.iterate_source_codes("omop", ["20"])) == ["6"]
    assert list(file.iterate_codes("icd10", "H8")) == ["H81", "H81.0"]
    assert (file.get_domain("omop", "20"), file.get_domain("omop", "2")) == ("Drug", None)
    expected_codes = {
        "METF": ["1", "20", "3"],
        "tab metformin": ["20"],
        "meniere": ["4"],
        "h81.0": ["4"],
        "20": ["20"],
        "?": [],
    }
    for text, codes in expected_codes.items():
        assert [item.code for item in search_concepts(file, text, ["omop"], "", 9)] == codes
    assert [item.code for item in find_concepts(file, ["1"], ["omop"], "children", 9)] == ["20"]


def test_cpt_concepts_are_read_before_and_after_athenas_script(tmp_path):
    header, row = ATHENA_TABLES["CONCEPT"].splitlines()[0], "7,{},Procedure,CPT4,10001,"
    concepts = f"{ATHENA_TABLES['CONCEPT']}\n{row.format('Biopsy')}"
    tables = {"CONCEPT_ANCESTOR": ATHENA_TABLES["CONCEPT_ANCESTOR"] + "\n1,7,1"}
    expected = build_athena_file(tmp_path / "a", CONCEPT=concepts, **tables)
    tables["CONCEPT_CPT4"] = f"{header}\n{row.format('')}"
    file = VocabularyFile(build_athena_file(tmp_path / "b", **tables))
    assert set(file.iterate_descendants("omop", ["1"])) == {"20", "7"}
    path = build_athena_file(tmp_path / "c", CONCEPT=concepts, **tables)
    assert path.read_bytes() == expected.read_bytes()


def test_code_that_became_a_float_is_refused(tmp_path):
    with pytest.raises(LoadError, match=r"concept_code '861007\.0' of rxnorm"):
        build_athena_file(tmp_path, CONCEPT=ATHENA_TABLES["CONCEPT"].replace("861007", "861007.0"))


def test_table_without_relations_is_treated_as_absent(tmp_path):
    ancestors, mappings = list(ATHENA_TABLES.values())[1:]
    with pytest.raises(LoadError, match=r"concept_ancestor in .* lists no ancestor"):
        build_athena_file(tmp_path / "a", CONCEPT_ANCESTOR="\n".join(ancestors.splitlines()[:2]))
    with pytest.raises(LoadError, match="no ancestor of a row of concept"):
        build_athena_file(tmp_path / "c", CONCEPT=ATHENA_TABLES["CONCEPT"].splitlines()[0])
    path = build_athena_file(tmp_path / "b", CONCEPT_RELATIONSHIP=mappings.splitlines()[0])
    with pytest.raises(InvalidRequest, match="`mapped` needs"):
        VocabularyFile(path).iterate_source_codes("omop", ["20"])


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("icd10,E11,a,E11.9\nicd10,E11.9,b,E11", "its own ancestor"),
        ("icd10,E11.9,b,E11", "has no row"),
        ("local,1,a,", "unknown system"),
        ("icd10,word,a,", "is not an ICD-10 code"),
        ("", "no concepts"),
    ],
)
def test_invalid_code_list_is_refused(tmp_path, rows, message):
    (tmp_path / "codes.csv").write_text(f"system,code,name,parent\n{rows}")
    with pytest.raises(LoadError, match=message):
        build_vocabulary(tmp_path / "codes.csv", tmp_path / "file")
