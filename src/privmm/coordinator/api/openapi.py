"""The OpenAPI 3.1 description, generated from the routes and their Structs."""

from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from privmm.coordinator.api.routing import JSON, Route
from privmm.protocol.api import ErrorReply


def create_description(routes: Sequence[Route]) -> dict[str, Any]:
    types = [ErrorReply]
    for route in routes:
        types += [route.types[key] for key in ("body", "query") if key in route.types]
        types += [route.types["return"]] if route.reply_media_type == JSON else []
    references, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(types, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_route(route, schemas, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "privmm", "version": version("privmm")},
        "security": [{"certificate": []}],
        "paths": paths,
        "components": {"schemas": components, "securitySchemes": {"certificate": {"type": "mutualTLS"}}},
    }


def _describe_route(route: Route, schemas: dict[Any, Any], components: dict[str, Any]) -> dict[str, Any]:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in route.path_parameters
    ]
    if "query" in route.types:
        properties = components[route.types["query"].__name__]["properties"]
        parameters += [{"name": name, "in": "query", "schema": schema} for name, schema in properties.items()]
    reply = {"schema": schemas[route.types["return"]]} if route.reply_media_type == JSON else {}
    operation: dict[str, Any] = {
        "operationId": route.handler.__name__,
        "summary": route.summary,
        "description": f"Needs the {route.role} role, or a higher one.",
        "parameters": parameters,
        "responses": {
            "200": {"description": "Success", "content": {route.reply_media_type: reply}},
            "default": {"description": "Error", "content": {JSON: {"schema": schemas[ErrorReply]}}},
        },
    }
    if "body" in route.types:
        operation["requestBody"] = {"content": {JSON: {"schema": schemas[route.types["body"]]}}}
    elif route.request_media_type != JSON:
        operation["requestBody"] = {"required": True, "content": {route.request_media_type: {}}}
    return operation
