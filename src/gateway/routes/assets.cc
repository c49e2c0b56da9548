#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

constexpr const char* kOpenApiDocument =
#include "gateway/openapi.json.inc"
    ;
constexpr const char* kPage =
#include "gateway/status.html.inc"
    ;
constexpr const char* kScript =
#include "gateway/status.js.inc"
    ;
constexpr const char* kDomScript =
#include "gateway/dom.js.inc"
    ;
constexpr const char* kStylesheet =
#include "gateway/status.css.inc"
    ;

}  // namespace

void handle_get_openapi(const ExchangePtr& exchange) { exchange->send_response({200, kOpenApiDocument}); }

void handle_get_page(const ExchangePtr& exchange) {
  exchange->send_response({200, kPage, "text/html; charset=utf-8",
                           "Content-Security-Policy: default-src 'self'; img-src data:; form-action 'none'; "
                           "frame-ancestors 'none'\r\n"});
}

void handle_get_script(const ExchangePtr& exchange) {
  exchange->send_response(
      {200, exchange->route_name == "GET /dom.js" ? kDomScript : kScript, "text/javascript; charset=utf-8"});
}

void handle_get_stylesheet(const ExchangePtr& exchange) {
  exchange->send_response({200, kStylesheet, "text/css; charset=utf-8"});
}

}  // namespace clustermap::gateway
