import pytest

from stickystats.runtime.config import check_proxy, parse_address


@pytest.mark.parametrize(
    "password", ["secret/x", "secret#x", "secret?x", "80/secret", "secret\u2100"]
)
def test_invalid_proxy_is_refused_without_its_password(password):
    with pytest.raises(ValueError, match="percent-encoded") as error_info:
        check_proxy(f"http://user:{password}@proxy.example:3128")
    assert "secret" not in str(error_info.value)
    assert error_info.value.__context__ is None


@pytest.mark.parametrize("proxy", [None, "http://proxy.example", "http://u:a%2Fb@[::1]:3128/"])
def test_valid_proxy_is_accepted(proxy):
    assert check_proxy(proxy) is None


@pytest.mark.parametrize("host", ["a..example", ".example", "a" * 64])
def test_host_name_that_cannot_be_encoded_is_refused(host):
    with pytest.raises(ValueError, match="invalid host name"):
        parse_address(f"{host}:7000")
