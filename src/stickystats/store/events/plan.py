"""The part of an event release's evaluation that reads no row, and can run in another process."""

from typing import NamedTuple

from stickystats.query.events.planning.domains import count_patient_segments
from stickystats.query.events.planning.vectors import Vector, list_domains
from stickystats.query.events.work import get_memory_share, get_patient_work, plan_program
from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.model import Statistic
from stickystats.store.events.delay import DURATION_S_PER_WORK

# A long program's time depends on the machine's other load: 1,098 windows took 0.9 to 1.7 ns
# per unit of work. No definition of the PhenotypeLibrary has this many steps.
_MAX_SHORT_STEP_COUNT, _LONG_PROGRAM_FACTOR = 1000, 4 / 3


class EventPlan(NamedTuple):
    statistics: list[Statistic]
    columns: list[Column]  # The derived ones, which `program` writes.
    program: list[Vector]
    patient_time_s: float  # The most CPU time that one patient adds to `program`.
    patient_segment_count: int  # Computing it sorts all code sets.
    memory_share: float = 0  # Of the limit on the memory per patient.

    def count_codes(self) -> int:
        """Each code of each distinct set takes over 100 bytes."""
        sets = [domain.bounds or () for domain in list_domains(self.program)]
        sets += [vector.reference.bounds for vector in self.program if vector.reference]
        return sum({id(bounds): len(bounds) // 2 for bounds in sets}.values())


def plan_release(release: BoundRelease, store_schema: Schema) -> EventPlan:
    program = plan_program(release.nodes, store_schema)
    columns = list(map(release.schema.get_column, release.nodes))
    patient_time_s = get_patient_work(program, store_schema) * DURATION_S_PER_WORK
    if len(program) > _MAX_SHORT_STEP_COUNT:
        patient_time_s *= _LONG_PROGRAM_FACTOR
    segment_count = count_patient_segments(list_domains(program), store_schema.max_events)
    memory_share = get_memory_share(program, store_schema, segment_count)
    return EventPlan(
        release.statistics, columns, program, patient_time_s, segment_count, memory_share
    )
