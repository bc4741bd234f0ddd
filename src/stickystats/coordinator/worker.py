"""The jobs that a coordinator runs in worker processes, and those processes' entry point."""

import traceback
from functools import lru_cache

import msgspec

from stickystats.coordinator.pool import WorkerError, WorkerPool, serve_jobs
from stickystats.privacy.amounts import format_cost
from stickystats.protocol.document import AssemblyJob, assemble_document
from stickystats.protocol.seal import InvalidReply
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.identity import get_statistic_id
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema import decode_schema
from stickystats.query.statistic import encode_statistic

WORKER_MODULE = "stickystats.coordinator.worker"
# A body up to this size is canonicalized on the event loop; see journal/http-api.md.
MAX_INLINE_BODY_BYTES = 1024
HEAVY_BODY_BYTES = 16 << 10
HEAVY_ASSEMBLY_BYTES = 1 << 20
# A byte of a definition is decoded and validated, which costs far more than a byte of a reply.
DEFINITION_BYTE_WEIGHT = 16


class CanonicalRequest(msgspec.Struct, frozen=True, tag=True):
    purpose: str
    definitions: tuple[bytes, ...]
    statistic_ids: tuple[bytes, ...]
    costs: tuple[str, ...]


class _Canonicalize(msgspec.Struct, tag=True):
    body: bytes
    schema: bytes


class _Assemble(msgspec.Struct, tag=True):
    job: AssemblyJob


class _Document(msgspec.Struct, tag=True):
    stored: bytes


class _Failure(msgspec.Struct, tag=True):
    error_name: str
    message: str


_ERROR_CLASSES = {"InvalidRequest": InvalidRequest, "TooLarge": TooLarge}
_decode_job = msgspec.msgpack.Decoder(_Canonicalize | _Assemble).decode
_decode_result = msgspec.msgpack.Decoder(CanonicalRequest | _Document | _Failure).decode
_decode_schema = lru_cache(maxsize=16)(decode_schema)


def _canonicalize_body(body: bytes, schema: bytes) -> CanonicalRequest:
    request = decode_request(body)
    statistics = canonicalize_request(request, _decode_schema(schema))
    definitions = tuple(map(encode_statistic, statistics))
    return CanonicalRequest(
        request.purpose,
        definitions,
        tuple(map(get_statistic_id, definitions)),
        tuple(format_cost(statistic.cost) for statistic in statistics),
    )


def _handle_job(payload: bytes) -> bytes:
    job = _decode_job(payload)
    result: CanonicalRequest | _Document | _Failure
    try:
        if isinstance(job, _Assemble):
            result = _Document(assemble_document(job.job))
        else:
            result = _canonicalize_body(job.body, job.schema)
    except (InvalidRequest, InvalidReply) as error:
        result = _Failure(type(error).__name__, str(error))
    except Exception:
        result = _Failure("WorkerError", traceback.format_exc())
    return msgspec.msgpack.encode(result)


async def _run_job(pool: WorkerPool, job: _Canonicalize | _Assemble, is_heavy: bool) -> object:
    result = _decode_result(await pool.run_job(msgspec.msgpack.encode(job), is_heavy=is_heavy))
    if isinstance(result, _Failure):
        raise _ERROR_CLASSES.get(result.error_name, WorkerError)(result.message)
    return result


async def run_canonicalization(pool: WorkerPool, body: bytes, schema: bytes) -> CanonicalRequest:
    """Raises `InvalidRequest`, `TooLarge` or `WorkerError`."""
    if len(body) <= MAX_INLINE_BODY_BYTES:
        return _canonicalize_body(body, schema)
    result = await _run_job(pool, _Canonicalize(body, schema), len(body) > HEAVY_BODY_BYTES)
    assert isinstance(result, CanonicalRequest)
    return result


async def run_assembly(pool: WorkerPool, job: AssemblyJob) -> bytes:
    """Return the stored form of the document. Raises `WorkerError`."""
    weight = sum(map(len, job.replies)) + DEFINITION_BYTE_WEIGHT * sum(map(len, job.definitions))
    result = await _run_job(pool, _Assemble(job), weight > HEAVY_ASSEMBLY_BYTES)
    assert isinstance(result, _Document)
    return result.stored


if __name__ == "__main__":
    serve_jobs(_handle_job)
