from benchmarks.traffic import HEAVY_SHAPES, Traffic
from stickystats.cluster.synthetic import SCHEMA_PATH
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema import load_schema
from stickystats.store.cost import estimate_cost


def test_heavy_shapes_cost_more_than_any_count():
    schema, traffic = load_schema(SCHEMA_PATH), Traffic(seed=1, analyst_count=1)

    def estimate_shapes(shapes):
        requests = traffic.generate_requests(20, shapes)
        return [
            estimate_cost(canonicalize_request(decode_request(r.body), schema)) for r in requests
        ]

    assert 0 < max(estimate_shapes(["count"])) < min(estimate_shapes(HEAVY_SHAPES))
