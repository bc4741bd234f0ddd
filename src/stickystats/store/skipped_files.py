"""Which files of a source directory a load may skip. Any other unread file stops the load."""

import hashlib
import os
import re
import stat
import zipfile
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

from stickystats.filesystem.presence import is_present
from stickystats.protocol.source_file import SourceFile

BACKUP_SUFFIXES = (".bak", ".old", ".orig", "~")
MAX_NOTE_BYTES = 64 << 10
MAX_NOTE_LINES_WITH_DIGITS = 4
MAX_NOTE_TAG_OCCURRENCES = 4

_FORMAT_SUFFIXES = re.compile(
    r"(\.(csv|tsv|parquet|pq|txt|xlsx?|ods|json|xml|sav|dta|rds|sas7bdat"
    r"|gz|gzip|snappy|zip|bz2|xz|zst|7z|tar|tgz|gpg|pgp|tmp))+$"
)
# Documents, images, programs, configuration, logs and checksums.
_NON_DATA_NAME = re.compile(
    r".*\.(md|rst|pdf|docx?|pptx?|odt|rtf|html?|png|jpe?g|svg"
    r"|sql|py|r|sas|sps|do|ipynb|sh|bat|ps1|jar"
    r"|toml|ya?ml|ini|cfg|lock|pid|log(\.\d+)?(\.gz)?|md5|sha\d+(sum)?|crc|sig)"
    r"|(readme|licen[cs]e|changelog|manifest|metadata|schema|datapackage|checksums?"
    r"|(md5|sha\d+)sums?)(\.(txt|json|xml))?|thumbs\.db|readme[-_. ].*\.txt"
    r"|~\$.*"  # Microsoft Office creates this lock file while a document is open.
)
# After a data file's name, as in `export_manifest.json` and `export.csv-metadata.json`.
_DESCRIPTION_SUFFIX = re.compile(
    r"[-_. ](readme|manifest|metadata|schema|info|log)\.(txt|json|xml)$"
)
_NOTE_SUFFIXES = ("", ".txt")
_READABLE_COMPRESSIONS = (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED)
_ENCRYPTION_FLAG = 1  # In `ZipInfo.flag_bits`.
_READ_SIZE_BYTES = 1 << 18
# Whether an archive's member has a published digest, by that digest and the member's size and CRC.
_member_matches: dict[tuple[bytes, int, int], bool] = {}


class SkipRules:
    """Classifies the files that are not among `data_files`."""

    def __init__(
        self,
        data_files: Iterable[Path],
        sources: Mapping[Path, SourceFile] | None = None,
        skipped_file_ids: Collection[bytes] = (),
    ) -> None:
        """`sources` has the record of each published file, which may since have been deleted."""
        self._sources = sources or {}
        self._data_files = set(data_files)
        self._skipped_file_ids = frozenset(skipped_file_ids)
        self._stems: dict[Path, list[Path]] = {}
        for path in self._data_files:
            self._stems.setdefault(remove_format_suffixes(path), []).append(path)
        self._series_names = set(map(_get_series_name, self._stems))

    def may_hold_rows(self, path: Path) -> bool:
        """Raises OSError if the result depends on content that cannot be read."""
        name, stem = path.name.lower(), remove_format_suffixes(path)
        try:
            if self._has_skipped_name(path) and not self._replaces_deleted_file(path):
                return False
            status = path.stat()
            if not stat.S_ISREG(status.st_mode) or status.st_size == 0:
                return False
            if name.endswith(".zip"):
                return not self._is_extracted_archive(path)
            is_in_series = _get_series_name(stem) in self._series_names
            may_describe_part = stem in self._stems and path.suffix.lower() in _NOTE_SUFFIXES
            if (is_in_series and not may_describe_part) or status.st_size > MAX_NOTE_BYTES:
                return True
            return not _is_note(path.read_bytes())
        except FileNotFoundError:
            if os.path.lexists(path):
                raise  # The target of a dangling link may be an unmounted part.
            return False

    def is_other_format(self, path: Path) -> bool:
        """Return whether `path` is a regular file such as `export.zip` beside `export.csv`."""
        return (
            path not in self._data_files
            and remove_format_suffixes(path) in self._stems
            and not _has_non_data_name(path)
            and is_present(path)
            and stat.S_ISREG(path.stat().st_mode)
        )

    def _replaces_deleted_file(self, path: Path) -> bool:
        return (
            self.is_other_format(path)
            and not any(map(is_present, self._stems[remove_format_suffixes(path)]))
            and compute_file_id(path) not in self._skipped_file_ids
        )

    def _has_skipped_name(self, path: Path) -> bool:
        described_path = path.parent / _DESCRIPTION_SUFFIX.sub("", path.name.lower())
        stems = map(remove_format_suffixes, (path, described_path))
        return _has_non_data_name(path) or any(stem in self._stems for stem in stems)

    def _is_extracted_archive(self, path: Path) -> bool:
        """The extracted files may have been deleted since their publication."""
        try:
            with zipfile.ZipFile(path) as archive:
                members = {path.parent / it.filename: it for it in archive.infolist()}
                is_loaded = not self._data_files.isdisjoint(members)
                return all(
                    self._is_extracted_member(archive, member, file)
                    or (is_loaded and self._is_skipped_member(archive, member, file))
                    for file, member in members.items()
                    if not member.is_dir()
                )
        except (zipfile.BadZipFile, RuntimeError, EOFError, zlib.error):
            return False  # It is damaged or encrypted.

    def _is_extracted_member(
        self, archive: zipfile.ZipFile, member: zipfile.ZipInfo, path: Path
    ) -> bool:
        if path.is_file():
            return path.stat().st_size == member.file_size
        if (source := self._sources.get(path)) is None or source.size_bytes != member.file_size:
            return False
        if (
            member.compress_type not in _READABLE_COMPRESSIONS
            or member.flag_bits & _ENCRYPTION_FLAG
        ):
            return True  # The size decides, as it did before the deletion.
        if (key := (source.digest, member.file_size, member.CRC)) not in _member_matches:
            with archive.open(member) as file:
                digest = hashlib.sha256()
                while content := file.read(_READ_SIZE_BYTES):
                    digest.update(content)
            _member_matches[key] = digest.digest() == source.digest
        return _member_matches[key]

    def _is_skipped_member(
        self, archive: zipfile.ZipFile, member: zipfile.ZipInfo, path: Path
    ) -> bool:
        if path in self._data_files:
            return False
        names = set(Path(member.filename).parts) - {".."}
        if any(map(is_hidden_name, names)) or self._has_skipped_name(path):
            return True
        return member.file_size == 0 or (
            path.suffix.lower() in _NOTE_SUFFIXES
            and _get_series_name(remove_format_suffixes(path)) not in self._series_names
            and member.file_size <= MAX_NOTE_BYTES
            and member.compress_type in _READABLE_COMPRESSIONS
            and _is_note(archive.read(member))
        )


def compute_file_id(path: Path) -> bytes:
    """Hash the size and the last bytes, where an archive has its checksums."""
    with path.open("rb") as file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.seek(max(0, size_bytes - _READ_SIZE_BYTES))
        return hashlib.sha256(size_bytes.to_bytes(8) + file.read()).digest()[:16]


def _has_non_data_name(path: Path) -> bool:
    name = path.name.lower()
    return name.endswith(BACKUP_SUFFIXES) or bool(_NON_DATA_NAME.fullmatch(name))


def is_hidden_name(name: str) -> bool:
    """`_SUCCESS` is a marker, but `_year=2024` is a partition."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def remove_format_suffixes(path: Path) -> Path:
    """`Export.2.csv.zip` becomes `export.2`."""
    return path.parent / _FORMAT_SUFFIXES.sub("", path.name.lower())


def _get_series_name(stem: Path) -> str:
    return re.sub(r"[\W\d_]+", "", stem.name)


def _is_note(content: bytes) -> bool:
    """Return whether `content` is text with no delimited, fixed-width or XML records."""
    lines = list(filter(bytes.strip, content.splitlines()))
    # In prose, a space and a word follow a comma or a semicolon.
    delimited_count = sum(bool(re.search(rb"[\t|]|[,;](?! [A-Za-z])", line)) for line in lines)
    digit_count = sum(bool(re.search(rb"\d", line)) for line in lines)
    tag_counts = Counter(re.findall(rb"<([A-Za-z_][\w:.-]*)[\s/>]", content))
    return (
        b"\0" not in content
        and max(tag_counts.values(), default=0) <= MAX_NOTE_TAG_OCCURRENCES
        and 2 * delimited_count <= len(lines)
        and digit_count <= max(MAX_NOTE_LINES_WITH_DIGITS, len(lines) // 2)
    )
