"""A scan that reads codes ends with a random delay, which depends on public figures alone."""

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.store.options import LoadOptions
from stickystats.store.scan import snapshot
from tests.simulation.fixtures import DATASET
from tests.site.test_workers import Site
from tests.support.delays import record_delays
from tests.support.loading import create_schema, write_parquet
from tests.support.stores import build_store

SCHEMA = create_schema('type = "codes", pattern = ".+"')


@pytest.fixture
def delays_s(monkeypatch):
    """Each random delay is replaced by the time that it hides."""
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda patient_time_s: patient_time_s)
    return record_delays(monkeypatch)


class CodesSite(Site):
    def publish_codes(self, name, schema=SCHEMA, limits_row_codes=True):
        source = write_parquet(self._directory, {"id": [1, 2], "x": [["A1"], ["A1", "B2"]]})
        options, built = LoadOptions(limits_row_codes=limits_row_codes), self._directory / name
        key = StoreKey(DATASET, name, build_store(schema, [source], built, options).fingerprint)
        (self._directory / "stores").mkdir(exist_ok=True)
        built.rename(self._directory / "stores" / key.directory_name)
        self._snapshots[name] = key.fingerprint


@pytest.mark.parametrize(
    ("max_row_codes", "limits_row_codes", "expected_s"),
    [(2000, True, 61.7e-6), (100_000, True, 733e-6), (2000, False, 733e-6)],
)
def test_delay_follows_the_limit_and_not_the_matches(
    tmp_path, delays_s, max_row_codes, limits_row_codes, expected_s
):
    site = CodesSite(tmp_path)
    site.publish_codes("s1", replace(SCHEMA, max_row_codes=max_row_codes), limits_row_codes)
    for where, row_count in {"has_code(x, 'A1')": 2, "has_code(x, 'Z*')": 0, "TRUE": 2}.items():
        # The job's schema is a later version, whose lower limit does not apply to the snapshot.
        assert site.run_jobs(site.create_job("s1", where, schema=SCHEMA)) == [[row_count]]
    assert delays_s == pytest.approx([expected_s] * 2)


def test_batch_has_one_delay_per_snapshot(tmp_path, delays_s):
    site, conditions = CodesSite(tmp_path), {"s1": "has_code(x, 'A1')", "s2": "has_code(x, 'B2')"}
    for name in conditions:
        site.publish_codes(name)
    jobs = [site.create_job(*item, schema=SCHEMA) for item in [*conditions.items()] * 8]
    assert site.run_jobs(*jobs) == [[2], [1]] * 8
    assert len(delays_s) == 2


def test_delay_varies_and_is_rarely_near_zero():
    """With an exponential delay, the fastest of N scans would resolve 1 / N of the mean."""
    delays_ms = 1000 * np.array([snapshot.sample_delay_s(61.7e-6) for _ in range(20_000)])
    assert (delays_ms.mean(), delays_ms.std()) == pytest.approx((11.2, 4.04), rel=0.05)
    assert np.count_nonzero(delays_ms < 0.1) < 5 and delays_ms.max() < 22.4
