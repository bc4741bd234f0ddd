"""The types of the API's JSON bodies. The OpenAPI description is generated from them."""
