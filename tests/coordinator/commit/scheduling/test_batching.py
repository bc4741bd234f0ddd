from stickystats.coordinator.commit.scheduling.batching import BatchInterval

SITE_COUNT = 40
UNLOADED_MS = 190
MIN_INTERVAL_MS = BatchInterval().get_interval_ms(SITE_COUNT)


def create_interval(durations_ms):
    interval = BatchInterval()
    interval.record_duration(UNLOADED_MS, is_only_attempt=True)
    for duration_ms in durations_ms:
        interval.record_duration(duration_ms, is_only_attempt=False)
    return interval


def test_interval_follows_a_lasting_queueing_delay():
    intervals_ms = [
        create_interval([UNLOADED_MS + delay_ms] * 5).get_interval_ms(SITE_COUNT)
        for delay_ms in (30, 200, 400, 5000, 60_000)
    ]
    assert MIN_INTERVAL_MS == intervals_ms[0] < intervals_ms[1] < intervals_ms[2] < intervals_ms[3]
    assert intervals_ms[3] == intervals_ms[4] < 1000


def test_batches_that_waited_for_a_stalled_site_leave_the_interval_unchanged():
    interval = create_interval(UNLOADED_MS + delay_ms for delay_ms in range(2000, 0, -40))
    assert interval.get_interval_ms(SITE_COUNT) == MIN_INTERVAL_MS


def test_longer_path_is_no_queueing_delay_once_an_attempt_has_run_alone():
    interval = create_interval([500] * 5)
    interval.record_duration(500, is_only_attempt=True)
    assert interval.get_interval_ms(SITE_COUNT) == MIN_INTERVAL_MS


def test_interval_stops_growing_once_batches_are_large():
    interval = create_interval([UNLOADED_MS + 900] * 5)
    interval.record_start(200, now_ms=0)
    interval.record_start(200, now_ms=250)
    assert interval.get_interval_ms(SITE_COUNT) == 80
