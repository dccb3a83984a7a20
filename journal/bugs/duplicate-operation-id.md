# The OpenAPI description was invalid

`GET /v1/estimates/{id}/states` and `GET /v1/topology/{version}/states` both had the `operationId` `getStates`, so openapi-spec-validator refused the file.
The tests read only its paths and roles. The newer operation is now `getTopologyStates`, and `test_project_layout.py` checks that the IDs are unique.
