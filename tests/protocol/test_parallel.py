from threading import Event, get_ident

from stickystats.protocol.parallel import MAX_THREAD_COUNT, map_in_threads, start_task


def test_caller_runs_its_own_work_while_every_thread_is_occupied():
    completion = Event()
    try:
        for _ in range(MAX_THREAD_COUNT):
            start_task(lambda: completion.wait(60), is_background=True)
        assert start_task(get_ident, is_background=True)() == get_ident()
        assert map_in_threads(lambda _: get_ident(), range(4), 4) == [get_ident()] * 4
    finally:
        completion.set()
