//! The OpenAPI document, generated from the handlers and their types.

use axum::Json;
use cairn_client::Problem;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{OpenApi, ToSchema};

/// The bytes of an observation.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Payload(());

#[derive(OpenApi)]
#[openapi(
    info(title = "Cairn", description = "The HTTP API of a robot, satellite or ground station."),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct Preamble;

/// Get this document
#[utoipa::path(get, path = "/openapi.json", responses((status = 200, description = "OpenAPI", body = Object)))]
pub async fn get_document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = Preamble::openapi().merge_from(super::collect_routes().into_openapi());
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let failure = ResponseBuilder::new().description("Any error").content("application/problem+json", content).build();
    for item in document.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    Json(document)
}
