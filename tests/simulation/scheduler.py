"""Virtual time: an event queue, and tasks that are written as generators."""

from heapq import heappop, heappush

MAX_EVENTS = 1_000_000


class Violation(AssertionError):
    """A broken promise. Any other exception from a simulation is a crash of the tested code."""


def require(condition, message):
    if not condition:
        raise Violation(message)


class Future:
    def __init__(self, scheduler):
        self._scheduler = scheduler
        self.is_done = False
        self.result = None
        self.task = None

    def resolve(self, result=None):
        """Set the result, unless it is set. The waiting task resumes in a separate event."""
        if not self.is_done:
            self.is_done, self.result = True, result
            if self.task is not None:
                self._scheduler.schedule(0, self._scheduler.resume_task, self.task, result)


class Scheduler:
    """A task yields a delay in milliseconds, or a `Future`, whose result it then receives."""

    def __init__(self):
        self.now_ms = 0.0
        self.event_count = 0
        self._events = []

    def schedule(self, delay_ms, function, *arguments):
        self.event_count += 1
        heappush(self._events, (self.now_ms + delay_ms, self.event_count, function, arguments))

    def start_task(self, generator):
        """Return a future for the return value of `generator`."""
        completion = Future(self)
        self.schedule(0, self.resume_task, (generator, completion), None)
        return completion

    def resume_task(self, task, value):
        generator, completion = task
        try:
            awaited = generator.send(value)
        except StopIteration as stop:
            completion.resolve(stop.value)
            return
        if not isinstance(awaited, Future):
            self.schedule(awaited, self.resume_task, task, None)
        elif awaited.is_done:
            self.schedule(0, self.resume_task, task, awaited.result)
        else:
            awaited.task = task

    def run_task(self, generator, timeout_ms):
        """Return whether `generator` finished within `timeout_ms`."""
        completion, events = self.start_task(generator), self._events
        end_ms = self.now_ms + timeout_ms
        while not completion.is_done:
            if not events or events[0][0] > end_ms or self.event_count > MAX_EVENTS:
                return False
            self.now_ms, _, function, arguments = heappop(events)
            function(*arguments)
        return True


def wait_until(condition, interval_ms=25):
    """Return the first true result of `condition`."""
    while not (result := condition()):
        yield interval_ms
    return result


def run_coroutine(coroutine):
    """Return the result of a production coroutine that has nothing to wait for."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise RuntimeError(f"{coroutine.__qualname__} was suspended")
