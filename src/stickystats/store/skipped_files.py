"""Which files of a source directory a load may skip. Any other unread file stops the load."""

import os
import re
import stat
import zipfile
from collections.abc import Iterable
from pathlib import Path

BACKUP_SUFFIXES = (".bak", ".old", ".orig", "~")
MAX_NOTE_BYTES = 64 << 10
MAX_NOTE_LINES_WITH_DIGITS = 4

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


class SkipRules:
    """Classifies the files that are not among `data_files`."""

    def __init__(self, data_files: Iterable[Path]) -> None:
        self._data_files = set(data_files)
        self._stems = set(map(remove_format_suffixes, self._data_files))
        self._series_names = set(map(_get_series_name, self._stems))

    def may_hold_rows(self, path: Path) -> bool:
        """Raises OSError if the result depends on content that cannot be read."""
        name, stem = path.name.lower(), remove_format_suffixes(path)
        if name.endswith(BACKUP_SUFFIXES) or _NON_DATA_NAME.fullmatch(name) or stem in self._stems:
            return False
        described_name = _DESCRIPTION_SUFFIX.sub("", name)
        if remove_format_suffixes(path.parent / described_name) in self._stems:
            return False
        try:
            status = path.stat()
            if not stat.S_ISREG(status.st_mode) or status.st_size == 0:
                return False
            if name.endswith(".zip"):
                return not _is_extracted_archive(path, self._data_files)
            if _get_series_name(stem) in self._series_names or status.st_size > MAX_NOTE_BYTES:
                return True
            return not _is_note(path.read_bytes())
        except FileNotFoundError:
            if os.path.lexists(path):
                raise  # The target of a dangling link may be an unmounted part.
            return False


def remove_format_suffixes(path: Path) -> Path:
    """`Export.2.csv.zip` becomes `export.2`."""
    return path.parent / _FORMAT_SUFFIXES.sub("", path.name.lower())


def _get_series_name(stem: Path) -> str:
    return re.sub(r"[\W\d_]+", "", stem.name)


def _is_extracted_archive(path: Path, data_files: set[Path]) -> bool:
    """A member that is among `data_files` may have been deleted since its publication."""
    try:
        with zipfile.ZipFile(path) as archive:
            sizes = {
                path.parent / it.filename: it.file_size
                for it in archive.infolist()
                if not it.is_dir()
            }
    except zipfile.BadZipFile:
        return False
    return all(
        file.stat().st_size == size if file.is_file() else file in data_files
        for file, size in sizes.items()
    )


def _is_note(content: bytes) -> bool:
    """Return whether `content` is text with neither delimited nor fixed-width records."""
    lines = list(filter(bytes.strip, content.splitlines()))
    # In prose, a space and a word follow a comma or a semicolon.
    delimited_count = sum(bool(re.search(rb"[\t|]|[,;](?! [A-Za-z])", line)) for line in lines)
    digit_count = sum(bool(re.search(rb"\d", line)) for line in lines)
    return (
        b"\0" not in content
        and 2 * delimited_count <= len(lines)
        and digit_count <= max(MAX_NOTE_LINES_WITH_DIGITS, len(lines) // 2)
    )
