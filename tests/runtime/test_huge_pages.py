"""Each test has its own process, because the allocator cannot be removed."""

import subprocess
import sys

PROLOGUE = """
import mmap
from stickystats.runtime._huge_pages import collapse_pages, reserve_arenas

def create_objects(size_mib):
    return [b"%0400d" % number for number in range(size_mib * 2**20 // 448)]

def check_objects(objects):
    assert all(int(item) == number for number, item in enumerate(objects))

reserve_arenas()
"""


def run_program(program):
    subprocess.run([sys.executable, "-c", PROLOGUE + program], check=True)


def test_arenas_are_contiguous_although_other_mappings_are_made_between_them():
    run_program("""
lists, mappings = [], []
for _ in range(20):
    lists.append(create_objects(1))
    mappings.append(mmap.mmap(-1, 8 << 20))
addresses = [id(item) for objects in lists[3:] for item in objects]
assert max(addresses) - min(addresses) < 22 << 20
""")


def test_objects_survive_a_collapse_with_freed_arenas_and_a_full_region():
    run_program("""
first, freed, last = create_objects(5), create_objects(9), create_objects(40)
del freed
collapse_pages()
for objects in (first, last, create_objects(20)):
    check_objects(objects)
""")


def test_freed_arenas_leave_the_resident_set():
    run_program("""
def read_resident_mib():
    with open("/proc/self/statm") as file:
        return int(file.read().split()[1]) * mmap.PAGESIZE >> 20

objects = create_objects(24)
collapse_pages()
resident_mib = read_resident_mib()
del objects
assert read_resident_mib() < resident_mib - 16
""")
