"""Pins a vocabulary in a schema, and uploads its file to the coordinator's replicas."""

import asyncio

import msgspec

from stickystats.query.schema.model import Schema
from stickystats.runtime.config import GroupConfig
from stickystats.runtime.net.rpc import GroupClient, RpcError
from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.vocabulary_sync import CHECK_METHOD, WRITE_METHOD, BlockCall

CHECK_TIMEOUT_S = 120.0  # A check hashes the whole file.
MAX_CHECK_COUNT = 3  # Before the header, before the blocks, and after them.


def pin_vocabulary(schema: Schema, file: BlockFile | None) -> Schema:
    if file is None:
        return schema
    if schema.vocabulary not in (None, file.digest):
        raise ValueError(
            f"the schema of {schema.dataset!r} pins vocabulary {schema.vocabulary}, but "
            f"{file.path} has the digest {file.digest}; remove `vocabulary` from the schema"
        )
    return msgspec.structs.replace(schema, vocabulary=file.digest)


async def upload_vocabulary(
    config: GroupConfig, digest: str, file: BlockFile | None, timeout_s: float
) -> None:
    """Raise RpcError unless a majority then has the file on disk. The others fetch it later."""

    async def complete_copy(replica: str) -> str | None:
        """Return the reason for a failure."""
        check_call = msgspec.msgpack.encode(BlockCall(digest))
        try:
            for _ in range(MAX_CHECK_COUNT):
                response = await client.call(replica, CHECK_METHOD, check_call, CHECK_TIMEOUT_S)
                if not (block_indexes := msgspec.msgpack.decode(response, type=list[int])):
                    return None
                if file is None:
                    return f"{replica} lacks it, and no --vocabulary FILE was given"
                for block_index in block_indexes:
                    call = BlockCall(digest, block_index, file.read_block(block_index))
                    payload = msgspec.msgpack.encode(call)
                    await client.call(replica, WRITE_METHOD, payload, timeout_s)
        except RpcError as error:
            return str(error)
        return f"the copy of {replica} does not read back as it was written"

    async with GroupClient(config) as client:
        failures = list(filter(None, await asyncio.gather(*map(complete_copy, config.peers))))
    if 2 * len(failures) >= len(config.peers):
        raise RpcError(
            f"a majority of the coordinator's replicas must have vocabulary {digest[:12]}: "
            + "; ".join(failures)
        )
