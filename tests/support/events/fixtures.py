"""A schema, a vocabulary in memory, and shortcuts for compiling expressions."""

from decimal import Decimal

from stickystats.query.events.codec import decode_form, encode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.schema.model import parse_schema
from tests.support.events.evaluator import evaluate_outputs


class MemoryVocabulary:
    """One system. `descendants` and `source_codes` map a code to the related codes."""

    def __init__(self, system, domains, descendants, source_codes):
        self.system = system
        self.domains = domains
        self.descendants = descendants
        self.source_codes = source_codes

    def has_system(self, system):
        return system == self.system

    def get_domain(self, system, code):
        return self.domains.get(code)

    def iterate_codes(self, system, prefix):
        return (code for code in self.domains if code.startswith(prefix))

    def iterate_descendants(self, system, codes):
        return (other for code in codes for other in self.descendants.get(code, ()))

    def iterate_source_codes(self, system, codes):
        return (other for code in codes for other in self.source_codes.get(code, ()))


DATE = 'type = "date", min = 1970-01-01, max = 2030-12-31'
SCHEMA_TEXT = f"""
dataset = "clinical"
key = "patient_id"
observation_periods = "periods"

[columns]
birth_year = {{ type = "integer", min = 1900, max = 2030 }}
death_date = {{ {DATE}, nullable = true }}
sex = {{ type = "category", values = ["male", "female"], nullable = true }}
smoker = {{ type = "boolean", nullable = true }}
history = {{ type = "codes", system = "icd10" }}

[events.conditions]
start = {{ {DATE} }}
code = {{ type = "code", system = "icd10" }}
visit = {{ type = "integer", min = 0, max = 1000000, nullable = true }}

[events.drugs]
start = {{ {DATE} }}
end = {{ {DATE} }}
code = {{ type = "code", system = "omop", domain = "Drug" }}
source_code = {{ type = "code", system = "omop", nullable = true }}
visit = {{ type = "integer", min = 0, max = 1000000, nullable = true }}

[events.labs]
start = {{ {DATE} }}
code = {{ type = "code", system = "loinc" }}
value = {{ type = "decimal", scale = 2, min = 0, max = 10000, nullable = true }}
flag = {{ type = "category", values = ["low", "high"], nullable = true }}

[events.periods]
start = {{ {DATE} }}
end = {{ {DATE} }}
"""
SCHEMA = parse_schema(SCHEMA_TEXT)
VOCABULARY = MemoryVocabulary(
    "omop",
    domains=dict.fromkeys(["10", "11", "12", "13", "20", "91", "92"], "Drug") | {"50": "Condition"},
    descendants={"10": ["11", "12", "13"], "12": ["13"]},
    source_codes={"11": ["91"], "13": ["92"]},
)
CODE_SETS = {
    "metformin": {"descendants": ["10"]},
    "hba1c": {"codes": ["4548-4", "17856-6"]},
    "diabetes": {"codes": ["E11*"], "exclude": {"codes": ["E11.0*"]}},
}
DEFINITIONS = {
    "entry": "first(drugs[metformin])",
    "is_diagnosed": "exists(conditions[diabetes] c "
    "WHERE c.start BETWEEN entry.start - 365 AND entry.start)",
    "baseline": "last(labs[hba1c] m WHERE m.value IS NOT NULL AND m.start < entry.start).value",
}
# Replacements in fuzzed JSON.
JSON_VALUES = [None, True, -1, 0, 1, 13, 2**63 - 1, 2**64, 0.5, "", "end", "\0", [], [0], {}]


def list_slots(container):
    """Return each (container, key) pair inside a JSON value."""
    if not isinstance(container, dict | list):
        return []
    keys = container if isinstance(container, dict) else range(len(container))
    return [slot for key in keys for slot in [(container, key), *list_slots(container[key])]]


def encode_text(
    text, definitions=DEFINITIONS, code_sets=CODE_SETS, schema=SCHEMA, vocabulary=VOCABULARY
):
    """Return the encoded form of the value `text`."""
    compiler = Compiler(Graph(schema, vocabulary), code_sets, definitions)
    return encode_form([compiler.compile_value(text)], compiler.graph)


def evaluate_form(encoded, patients, schema=SCHEMA):
    """Decode a form with one output. Return its value for each patient, with numbers unscaled."""
    outputs = decode_form(encoded, Graph(schema, VOCABULARY))
    values = [evaluate_outputs(outputs, schema, patient)[0] for patient in patients]
    scale = outputs[0].type.scale
    return [Decimal(value).scaleb(-scale) if value and scale else value for value in values]
