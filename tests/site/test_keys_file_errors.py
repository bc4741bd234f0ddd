"""Only a fault of the keys file itself asks the operator to replace it."""

import errno
import os
from unittest.mock import Mock

import pytest

from stickystats.runtime.config import ConfigError
from stickystats.site.server.keys_file import load_keys


@pytest.mark.parametrize(("code", "is_invalid"), [(errno.EMFILE, False), (errno.EIO, True)])
def test_exhausted_resource_does_not_make_the_keys_file_invalid(code, is_invalid):
    config = Mock()
    config.keys_file.read_bytes.side_effect = OSError(code, os.strerror(code))
    with pytest.raises(ConfigError, match=os.strerror(code)) as caught:
        load_keys(config)
    assert ("invalid keys_file" in str(caught.value)) == is_invalid
