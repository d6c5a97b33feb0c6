#include "client/client_config.h"

#include <algorithm>
#include <boost/json.hpp>

#include "common/files.h"
#include "common/json_codec.h"
#include "common/text.h"

namespace twinstore {
namespace {

namespace json = boost::json;

Result<> parse_sites(const json::value& sites, ClientConfig& config) {
  const auto invalid =
      make_error(ErrorCode::kInvalidArgument,
                 R"("sites" must map each site to its URLs, such as {{"north": ["https://host:7001"]}})");
  if (!sites.is_object()) return invalid;
  for (const auto& [site, urls] : sites.get_object()) {
    if (!urls.is_array() || urls.get_array().empty()) return invalid;
    for (const json::value& url : urls.get_array()) {
      if (!url.is_string() || !url.get_string().starts_with("https://")) return invalid;
      std::string origin(url.get_string().subview());
      if (origin.ends_with('/')) origin.pop_back();
      config.sites[site].push_back(std::move(origin));
    }
  }
  return {};
}

Result<ClientConfig> parse_client_config(std::string_view text) {
  json::error_code error;
  const json::value document = json::parse(text, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "{}", describe_json_error(text));
  if (!document.is_object()) return make_error(ErrorCode::kInvalidArgument, "expected a JSON object");
  ClientConfig config;
  const std::map<std::string_view, std::string*> text_fields = {{"ca_file", &config.ca_file},
                                                                {"crl_file", &config.crl_file},
                                                                {"token", &config.token},
                                                                {"home_site", &config.home_site},
                                                                {"office", &config.office}};
  for (const auto& [name, value] : document.get_object()) {
    if (name == "sites") {
      if (auto parsed = parse_sites(value, config); !parsed) return tl::unexpected(parsed.error());
    } else if (text_fields.contains(name) && value.is_string()) {
      *text_fields.at(name) = value.get_string().subview();
    } else if (name != "version" || value != 1) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "field {} is invalid; expected sites, version 1, or the strings ca_file, crl_file, token, "
          "home_site and office",
          quote_text(name));
    }
  }
  if (config.sites.empty() || config.ca_file.empty() || config.token.empty()) {
    return make_error(ErrorCode::kInvalidArgument, R"("sites", "ca_file" and "token" are required)");
  }
  if (std::ranges::any_of(config.token + config.office, [](char character) { return character <= ' '; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"("token" and "office" must be printable ASCII without spaces)");
  }
  if (!config.home_site.empty() && !config.sites.contains(config.home_site)) {
    return make_error(ErrorCode::kInvalidArgument, R"("home_site" is {}, which is not in "sites")",
                      quote_text(config.home_site));
  }
  return config;
}

}  // namespace

Result<ClientConfig> read_client_config(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path);
  if (!text) return tl::unexpected(text.error());
  Result<ClientConfig> config = parse_client_config(strip_byte_order_mark(*text));
  if (!config) return make_error(config.error().code, "{}: {}", path.string(), config.error().message);
  config->ca_file = path.parent_path() / config->ca_file;
  if (!config->crl_file.empty()) config->crl_file = path.parent_path() / config->crl_file;
  return config;
}

}  // namespace twinstore
