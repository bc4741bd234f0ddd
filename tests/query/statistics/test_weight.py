"""The classification of releases for scheduling."""

from benchmarks.traffic import HEAVY_SHAPES, Traffic
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.query.request import decode_request, define_statistics
from stickystats.query.schema.model import load_schema
from stickystats.query.statistics.weight import is_heavy_release


def test_heavy_shapes_are_heavy_and_counts_are_light():
    schema = load_schema(SCHEMA_PATH)
    for request in Traffic(1, 1).generate_requests(100, ["count", "breakdown", *HEAVY_SHAPES]):
        pairs = define_statistics(decode_request(request.body), schema)
        statistics, definitions = zip(*pairs, strict=True)
        value_count = sum(statistic.value_count for statistic in statistics)
        assert is_heavy_release(definitions, value_count) == (request.shape in HEAVY_SHAPES)
