"""A real OpenID Connect provider on loopback, and a user who signs in there without a browser."""

import json
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit
from urllib.request import HTTPCookieProcessor, HTTPSHandler, ProxyHandler, build_opener

import pytest

from tests.support.network import run_command, wait_until

SERVER_PATH = Path(__file__).parent / "oidc" / "server.js"
CLIENT_SECRET = "a client secret: with + and % in 32 bytes or more"


def require_provider():
    if not (shutil.which("node") and (SERVER_PATH.parent / "node_modules").is_dir()):
        pytest.skip("run `npm install --no-package-lock --prefix tests/support/oidc`")


@contextmanager
def start_provider(directory, network, tls=None):
    """`tls` has the PEM `key` and `cert` of a self-signed certificate for 127.0.0.1."""
    require_provider()
    provider = IdentityProvider(directory, network, tls)
    try:
        provider.start_server()
        yield provider
    finally:
        provider.stop_server()


class IdentityProvider:
    def __init__(self, directory, network, tls):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.issuer = f"{'https' if tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
        self.network = network
        self._options_path = directory / "provider.json"
        self._log_path = directory / "provider.log"
        self._options = {"issuer": self.issuer, "client_secret": CLIENT_SECRET, "tls": tls}
        self._update_options(users={}, redirect_uris=[f"{url}/" for url in network.urls.values()])

    def start_server(self):
        with self._log_path.open("w") as log:
            command = ["node", SERVER_PATH, self._options_path]
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        wait_until(
            lambda: "listening" in self._log_path.read_text() or self._process.poll() is not None
        )
        assert self._process.poll() is None, self._log_path.read_text()

    def stop_server(self):
        self._process.kill()
        self._process.wait()
        self._process.stdin.close()

    def set_user(self, subject, name=None, groups=("analysts",), **claims):
        claims |= {"preferred_username": name or subject, "groups": groups}
        self._update_options(users=self._options["users"] | {subject: claims})
        return subject

    @contextmanager
    def change_id_tokens(self, signature="valid", **claims):
        self._update_options(id_token_changes={"signature": signature, "claims": claims})
        try:
            yield
        finally:
            self._update_options(id_token_changes=None)

    def enable_sign_on(self, *options, client_id="public", issuer=None, check=True):
        return run_command(
            *("sign-on", "enable", self.network.directory / "coordinator"),
            *("--issuer", issuer or self.issuer, "--client-id", client_id),
            *("--analyst-group", "analysts", "--administrator-group", "administrators", *options),
            check=check,
        )

    def create_grant(self, subject, node=None):
        """Return the body of `POST /v1/sessions`, as the console builds it."""
        redirect_uri = self._options["redirect_uris"][0]
        body = {"redirect_uri": redirect_uri}
        response = self.network.call_api("POST", "/v1/sign-on/authorizations", body, "", node=node)
        assert response.status == 200, response.body
        flow = response.json()
        result = dict(parse_qsl(urlsplit(self.submit_forms(flow["url"], subject=subject)).query))
        assert result["state"] == flow["state"]
        fields = {"code": result["code"], "issuer": result["iss"], "redirect_uri": redirect_uri}
        return {"flow": "code", "code_verifier": flow["code_verifier"], **fields}

    def request_session(self, subject, **changes):
        grant = self.create_grant(subject) | changes
        return self.network.call_api("POST", "/v1/sessions", grant, token="")

    def open_session(self, subject):
        response = self.request_session(subject)
        assert response.status == 200, response.body
        return response.json()["token"]

    def submit_forms(self, url, **login_fields):
        """Submit each page's form until the login form is done, and return the final URL."""
        tls = self._options["tls"]
        https = HTTPSHandler(context=ssl.create_default_context(cadata=tls and tls["cert"]))
        opener = build_opener(HTTPCookieProcessor(), ProxyHandler({}), https)
        form, previous_page = None, ""
        while True:
            with opener.open(url, form) as response:
                url, page = response.url, response.read().decode()
            if 'name="subject"' in previous_page:
                return url
            fields = dict(re.findall(r'type="hidden" name="(\w+)" value="([^"]*)"', page))
            assert fields or 'name="subject"' in page, page
            url = next(iter(re.findall(r'action="([^"]*)"', page)), url)
            form, previous_page = urlencode(fields or login_fields).encode(), page

    def _update_options(self, **changes):
        self._options |= changes
        temporary_path = self._options_path.with_suffix(".new")
        temporary_path.write_text(json.dumps(self._options))
        temporary_path.replace(self._options_path)


def read_access_log(network):
    """Return the records of every coordinator replica, oldest first."""
    lines = (line for name in network.urls for line in network.read_log(name))
    records = [json.loads(line) for line in lines if '"stickystats.access"' in line]
    return sorted(records, key=lambda record: record["time"])
