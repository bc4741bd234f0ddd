"""The C extensions. All other packaging metadata is in pyproject.toml."""

from setuptools import Extension, setup

EXTENSION_NAMES = [
    "stickystats.privacy._sampler",
    "stickystats.protocol._numbers",
]

setup(
    ext_modules=[
        Extension(
            name,
            sources=[f"src/{name.replace('.', '/')}.c"],
            extra_compile_args=["-std=gnu11", "-O3", "-Wall", "-Wextra"],
        )
        for name in EXTENSION_NAMES
    ]
)
