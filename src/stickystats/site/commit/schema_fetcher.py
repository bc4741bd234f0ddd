"""Fetches the schemas that the coordinator's offers name by digest, one part per status."""

from collections.abc import Mapping
from typing import Literal

from msgspec.structs import replace

from stickystats.protocol.messages import DatasetOffer, SchemaPart, SchemaRange
from stickystats.protocol.schema_transfer import (
    MAX_TOTAL_SCHEMA_BYTES,
    SchemaDownload,
    get_schema_digest,
)
from stickystats.site.state.model import SiteState

OfferSource = Literal["acknowledgement", "history"]


class SchemaFetcher:
    def __init__(self) -> None:
        # For the latest offers of each source: the dataset, by digest of an unapproved schema.
        self._required: dict[OfferSource, dict[bytes, str]] = {"acknowledgement": {}, "history": {}}
        self._schemas: dict[bytes, bytes] = {}  # By digest.
        self._download: SchemaDownload | None = None

    def get_next_range(self) -> SchemaRange | None:
        return None if self._download is None else self._download.range

    def complete_offers(
        self, state: SiteState, source: OfferSource, offers: Mapping[str, DatasetOffer]
    ) -> dict[str, DatasetOffer] | None:
        """Return `offers` with their schemas, or `None` while some must be fetched."""
        approved = {
            get_schema_digest(schema): schema
            for dataset in state.datasets.values()
            for schema in dataset.schemas
        }
        self._required[source] = {
            digest: name
            for name, offer in offers.items()
            for digest in offer.schema_digests
            if digest not in approved
        }
        self._select_download()
        if not self._required[source].keys() <= self._schemas.keys():
            return None
        schemas = approved | self._schemas
        return {
            name: replace(offer, schemas=tuple(schemas[item] for item in offer.schema_digests))
            for name, offer in offers.items()
        }

    def add_part(self, part: SchemaPart) -> bool:
        """Return whether `part` advanced the download."""
        if self._download is None or part.range != self._download.range:
            return False
        try:
            schema = self._download.add_content(part.content)
        except ValueError:
            # The coordinator was rolled back. Its next offers name what it has now.
            self._download, self._required["history"] = None, {}
            return False
        if schema is not None:
            self._schemas[part.range.digest] = schema
            self._select_download()
        return True

    def _select_download(self) -> None:
        required = self._required["acknowledgement"] | self._required["history"]
        self._schemas = {key: schema for key, schema in self._schemas.items() if key in required}
        missing = [digest for digest in required if digest not in self._schemas]
        if not missing or sum(map(len, self._schemas.values())) >= MAX_TOTAL_SCHEMA_BYTES:
            self._download = None
        elif self._download is None or self._download.range.digest not in missing:
            self._download = SchemaDownload(required[missing[0]], missing[0])
