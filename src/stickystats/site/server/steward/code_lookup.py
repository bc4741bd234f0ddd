"""Tells a steward's load which of its codes the pinned vocabulary has."""

import asyncio

from stickystats.query.events.vocabulary import VocabularyUnavailable
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.server.methods import FindKnownCodes, register_method
from stickystats.store.vocabulary.directory import VocabularyDirectory


def register_code_lookup(transport: Transport, directory: VocabularyDirectory) -> None:
    def find_known_codes(request: FindKnownCodes) -> list[str]:
        vocabulary = directory.get_vocabulary(request.digest)
        assert vocabulary is not None
        try:
            indexes = vocabulary.find_indexes(request.system, request.codes)
            return list(map(vocabulary.get_code, indexes))
        except VocabularyUnavailable as error:
            raise RpcError(str(error)) from None

    register_method(transport, FindKnownCodes, lambda it: asyncio.to_thread(find_known_codes, it))
