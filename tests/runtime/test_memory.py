import platform
import re
import subprocess
import sys

import pytest

PROGRAM = """
import threading
from benchmarks.usage import read_memory_mb
from stickystats.runtime import memory

def allocate_buffers():
    return [bytearray(b"x") * 2**20 for _ in range(32)]

memory.use_single_arena()
memory.retain_freed_memory()
initial_mb = read_memory_mb("self")
thread = threading.Thread(target=allocate_buffers)
thread.start()
thread.join()
memory.release_memory()
print(read_memory_mb("self") - initial_mb)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
def test_memory_that_another_thread_freed_is_released(pytestconfig):
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=pytestconfig.rootpath)
    assert float(output) < 8


PREFAULT_PROGRAM = """
import resource
from stickystats.runtime import memory

memory.retain_freed_memory()
live_buffers = [b"x" * 2**20 for _ in range(8)][::2]
for free_bytes in (None, 16 * 2**20):
    memory.trim_heap()
    if free_bytes:
        memory.prefault_heap(free_bytes)
    initial_count = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    [b"y" * 2**19 for _ in range(32)]
    print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - initial_count)
assert live_buffers == [b"x" * 2**20] * 4
"""
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
@pytest.mark.skipif(KERNEL_VERSION < (5, 14), reason="needs MADV_POPULATE_WRITE")
def test_prefaulted_heap_takes_few_page_faults_and_keeps_its_content():
    output = subprocess.check_output([sys.executable, "-c", PREFAULT_PROGRAM])
    trimmed_count, prefaulted_count = map(int, output.split())
    assert prefaulted_count < trimmed_count / 4


FRAGMENTED_HEAP_PROGRAM = """
from benchmarks.usage import read_memory_mb
from stickystats.runtime import memory

memory.retain_freed_memory()
live_buffers = [b"x" * 2**20 for _ in range(200)][19::20]
memory.trim_heap()
initial_mb = read_memory_mb("self")
memory.prefault_heap(6 * 2**20)
print(read_memory_mb("self") - initial_mb)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
def test_large_fragmented_heap_is_not_prefaulted(pytestconfig):
    command = [sys.executable, "-c", FRAGMENTED_HEAP_PROGRAM]
    assert float(subprocess.check_output(command, cwd=pytestconfig.rootpath)) < 8
