#pragma once

#include <optional>

#include "common/http.h"

namespace twinstore {

// The dashboard's static file at `path`, compiled in from web/. These files hold no cluster data.
std::optional<HttpResponse> find_dashboard_file(std::string_view path);

}  // namespace twinstore
