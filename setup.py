"""The C extensions. All other packaging metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

EXTENSION_NAMES = [
    "stickystats.privacy._sampler",
    "stickystats.protocol._numbers",
    "stickystats.runtime._huge_pages",
    "stickystats.runtime._log_writer",
    "stickystats.protocol._packing",
    "stickystats.protocol._edwards",
]
COMPILE_ARGUMENTS = ["-std=gnu11", "-O3", "-Wall", "-Wextra"]

setup(
    ext_modules=[
        *(
            Extension(
                name,
                sources=[f"src/{name.replace('.', '/')}.c"],
                extra_compile_args=COMPILE_ARGUMENTS,
            )
            for name in EXTENSION_NAMES
        ),
        Extension(
            "stickystats.store.scan._scan",
            sources=sorted(glob("src/stickystats/store/scan/native/*.c")),
            depends=sorted(glob("src/stickystats/store/scan/native/*.h")),
            extra_compile_args=[*COMPILE_ARGUMENTS, "-fvisibility=hidden"],
        ),
        Extension(
            "stickystats.store.events._events",
            sources=sorted(glob("src/stickystats/store/events/native/*.c")),
            depends=sorted(glob("src/stickystats/store/*/native/*.[ch]")),
            extra_compile_args=[*COMPILE_ARGUMENTS, "-fvisibility=hidden", "-fwrapv", "-pthread"],
            extra_link_args=["-pthread"],
        ),
    ]
)
