"""The noise specification in docs/privacy.md, written with Fractions and no native code."""

import hmac
import math
from fractions import Fraction

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms


class ReferenceSampler:
    def __init__(self, noise_key, draw_id, fingerprint, cost, sensitivity):
        parameters = f"{cost.unit}:{cost.amount}:{sensitivity}".encode()
        fields = [b"stickystats/noise/1", draw_id, fingerprint, parameters]
        message = b"".join([len(field).to_bytes(8, "big") for field in fields] + fields)
        key = hmac.digest(noise_key, message, "sha256")
        self.cipher = Cipher(algorithms.ChaCha20(key, bytes(16)), mode=None).encryptor()
        self.unit = cost.unit
        amount, minimum = Fraction(cost.amount, 10**25), Fraction(1, 2**16)
        if cost.unit == "epsilon":
            self.scale = round_up(max(sensitivity / amount, minimum))
        else:
            variance = max(sensitivity**2 / (2 * amount), minimum)
            self.scale = Fraction(math.isqrt(int(variance)) + 1)
            self.variance = round_up(variance / self.scale) * self.scale

    def sample_value(self):
        while True:
            value = self.sample_laplace()
            if self.unit == "epsilon":
                return value
            exponent = (abs(value) - self.variance / self.scale) ** 2 / (2 * self.variance)
            while exponent > 1 and self.sample_exp_series(Fraction(1), first_trial=2):
                exponent -= 1
            if exponent <= 1 and self.sample_exp_series(exponent):
                return value

    def sample_laplace(self):
        numerator, denominator = self.scale.as_integer_ratio()
        size_bytes = math.ceil(numerator.bit_length() / 8) + 1
        while True:
            block_index, remainder = divmod(self.read_word(size_bytes), numerator)
            if block_index == 256**size_bytes // numerator:
                continue
            if not self.sample_exp_series(Fraction(remainder, numerator)):
                continue
            quotient = 0
            while self.sample_exp_series(Fraction(1), first_trial=2):
                quotient += 1
            magnitude = (quotient * numerator + remainder) // denominator
            if self.read_word(1) % 2 == 0:
                return magnitude
            if magnitude:
                return -magnitude

    def sample_exp_series(self, exponent, first_trial=1):
        trial = first_trial
        while self.sample_bernoulli(exponent / trial):
            trial += 1
        return trial % 2 == 1

    def sample_bernoulli(self, probability):
        low, width = Fraction(0), Fraction(1)
        while True:
            width /= 256
            low += self.read_word(1) * width
            if low + width <= probability:
                return True
            if low > probability:
                return False

    def read_word(self, size_bytes):
        return int.from_bytes(self.cipher.update(bytes(size_bytes)), "big")


def round_up(value):
    """Round up to 24 significant bits, or to an integer if that is finer."""
    denominator = 1
    while value * denominator < 2**23:
        denominator *= 2
    return Fraction(math.ceil(value * denominator), denominator)
