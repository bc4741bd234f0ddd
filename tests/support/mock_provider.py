"""A mock OpenID Connect provider on loopback, for forms that `oidc-provider` cannot send."""

import json
import threading
import time
from base64 import urlsafe_b64encode
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

CLIENT_ID = "mock-client"


def encode_base64url(content):
    return urlsafe_b64encode(content).rstrip(b"=").decode()


def format_jwk(key, **members):
    modulus = key.public_key().public_numbers().n.to_bytes(256, "big")
    return {"kty": "RSA", "e": "AQAB", "n": encode_base64url(modulus), **members}


class MockProvider(ThreadingHTTPServer):
    """The authorization code is the nonce."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.issuer = f"http://127.0.0.1:{self.server_port}"
        self.key = rsa.generate_private_key(65537, 2048)
        self.reset_behaviour()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def reset_behaviour(self):
        self.claims, self.header, self.response_headers = {}, {"kid": "1"}, {}
        self.keys = [format_jwk(self.key, kid="1")]
        # By endpoint: a function of (form, headers) that returns (status, body), or None.
        self.overrides = {}

    def sign_claims(self, claims):
        parts = ({"alg": "RS256", **self.header}, claims)
        message = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
        signature = self.key.sign(message.encode(), padding.PKCS1v15(), hashes.SHA256())
        return f"{message}.{encode_base64url(signature)}"

    def get_response(self, endpoint, form, headers):
        if (override := self.overrides.get(endpoint)) and (response := override(form, headers)):
            return response
        if endpoint == "openid-configuration":
            names = ("authorization", "token", "userinfo", "device_authorization")
            return 200, {f"{name}_endpoint": f"{self.issuer}/{name}" for name in names} | {
                "issuer": self.issuer,
                "jwks_uri": f"{self.issuer}/keys?appid={form.get('appid', '')}",
                "token_endpoint_auth_methods_supported": None,
            }
        if endpoint == "token":
            now_s = int(time.time())
            claims = {"iss": self.issuer, "aud": CLIENT_ID, "iat": now_s, "exp": now_s + 600}
            id_token = self.sign_claims(claims | {"nonce": form.get("code")} | self.claims)
            return 200, {"access_token": "opaque", "id_token": id_token}
        return 200, {"keys": self.keys} if endpoint == "keys" else {"sub": self.claims["sub"]}


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        text = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        url = urlsplit(self.path)
        endpoint, form = url.path.rsplit("/", 1)[1], dict(parse_qsl(text or url.query))
        status, body = self.server.get_response(endpoint, form, self.headers)
        is_jwt = isinstance(body, str)
        self.send_response(status)
        self.send_header("Content-Type", "application/jwt" if is_jwt else "application/json")
        for name, value in self.server.response_headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write((body if is_jwt else json.dumps(body)).encode())

    def do_POST(self):
        self.do_GET()

    def log_message(self, *_):
        pass
