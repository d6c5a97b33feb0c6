// The S3 REST API with path-style URLs. libcurl signs the requests.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <pugixml.hpp>
#include <set>
#include <thread>
#include <vector>

#include "backup/object_store.h"
#include "common/runtime.h"
#include "common/text.h"
#include "common/token.h"

namespace twinstore {
namespace {

constexpr int kMaxAttemptCount = 6;
constexpr Duration kFirstRetryDelay = 250ms;
constexpr long kStallTimeoutSeconds = 30;
constexpr const char* kProbePrefix = "probe-";

struct S3Settings {
  // Ends with '/'.
  std::string base_url;
  std::string bucket_url;
  // The location's path in the bucket. Empty, or ends with '/'.
  std::string key_prefix;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string signature_scope;
  std::string ca_file;
};

struct S3Response {
  long status = 0;
  std::string body;
  std::string etag;

  // As "NoSuchKey", from the XML of an error. It is empty if `body` is not such XML.
  [[nodiscard]] std::string get_error_code() const {
    pugi::xml_document document;
    return document.load_buffer(body.data(), body.size()) ? document.child("Error").child_value("Code") : "";
  }
};

struct ListingPage {
  std::vector<std::string> keys;
  // Empty in the last page.
  std::string next_token;
};

// Amazon S3 documents that a ListObjectsV2 reply with status 200 may hold invalid XML. Fails with
// kUnavailable unless `body` is a whole page of keys that start with `key_prefix`.
Result<ListingPage> parse_listing(const std::string& body, const std::string& key_prefix) {
  const auto refuse_listing = [&](std::string_view reason) {
    return make_error(ErrorCode::kUnavailable, "the store's listing of {} is invalid: {}",
                      quote_text(key_prefix), reason);
  };
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = document.load_buffer(body.data(), body.size()); !parsed)
    return refuse_listing(parsed.description());
  const pugi::xml_node result = document.child("ListBucketResult");
  const std::string_view truncation = result.child_value("IsTruncated");
  if (truncation != "true" && truncation != "false")
    return refuse_listing("it has no ListBucketResult with IsTruncated");
  ListingPage page;
  for (const pugi::xml_node entry : result.children("Contents")) {
    if (!page.keys.emplace_back(entry.child_value("Key")).starts_with(key_prefix))
      return refuse_listing("it has the key " + quote_text(page.keys.back()));
  }
  if (result.child("KeyCount").text().as_ullong() > page.keys.size())
    return refuse_listing("it has fewer keys than its KeyCount");
  if (truncation == "false") return page;
  page.next_token = result.child_value("NextContinuationToken");
  if (page.next_token.empty()) return refuse_listing("it is truncated, but has no NextContinuationToken");
  return page;
}

// Repeats `attempt`, which returns a Result, after a failure that may be transient.
template <typename Attempt>
auto retry_while_unavailable(const Attempt& attempt) {
  for (int attempt_index = 0;; ++attempt_index) {
    auto result = attempt();
    if (result || result.error().code != ErrorCode::kUnavailable || attempt_index + 1 == kMaxAttemptCount)
      return result;
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << attempt_index));
  }
}

std::string escape_url_component(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, text.c_str(), 0),
                                                            curl_free);
  return escaped.get();
}

std::string get_environment(const char* name, const char* default_value = "") {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets variables.
  return value == nullptr || *value == '\0' ? default_value : value;
}

std::string hash_payload(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

size_t append_body(char* data, size_t, size_t size, void* target) {
  std::string& body = *static_cast<std::string*>(target);
  if (body.size() + size > kMaxObjectBytes) return 0;
  body.append(data, size);
  return size;
}

class S3ObjectStore final : public ObjectStore {
 public:
  explicit S3ObjectStore(S3Settings settings) : settings_(std::move(settings)) {}

  [[nodiscard]] std::string get_address() const override { return settings_.base_url; }

  Result<> create_location() override { return {}; }

  Result<> check_features() override {
    const std::string name = kProbePrefix + generate_random_hex(8);
    const Result<> probed = probe_features(name);
    const Result<> removed = remove_object(name);
    return probed ? removed : probed;
  }

  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    return std::make_unique<S3ObjectStore>(settings_);
  }

  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              const std::string& start_after) override {
    std::vector<std::string> names;
    const std::string key_prefix = settings_.key_prefix + prefix;
    std::set<std::string> tokens;
    for (std::string continuation;;) {
      // The signature needs the parameters in alphabetical order.
      const std::string url =
          fmt::format("{}?{}list-type=2&prefix={}&start-after={}", settings_.bucket_url, continuation,
                      escape_url_component(key_prefix),
                      escape_url_component(settings_.key_prefix + std::max(prefix, start_after)));
      const Result<ListingPage> page = retry_while_unavailable([&] {
        return send_request("GET", url, {}, nullptr).and_then([&](const S3Response& response) {
          return parse_listing(response.body, key_prefix);
        });
      });
      if (!page) return tl::unexpected(page.error());
      for (const std::string& key : page->keys) names.push_back(key.substr(settings_.key_prefix.size()));
      if (page->next_token.empty()) return names;
      if (!tokens.insert(page->next_token).second)
        return make_error(ErrorCode::kUnavailable, "GET {}: the store repeats a continuation token", url);
      continuation = fmt::format("continuation-token={}&", escape_url_component(page->next_token));
    }
  }

  Result<std::vector<std::string>> sample_names() override {
    Result<std::vector<std::string>> names = list_names("", "");
    if (names) std::erase_if(*names, [](const std::string& name) { return name.starts_with(kProbePrefix); });
    return names;
  }

  Result<std::string> read_object(const std::string& name) override {
    return call("GET", settings_.base_url + name).map([](S3Response response) {
      return std::move(response.body);
    });
  }

  Result<> create_object(const std::string& name, std::string_view bytes) override {
    return put_object(name, bytes, "If-None-Match: *");
  }

  Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                          std::string_view bytes) override {
    const Result<S3Response> stored = call("GET", settings_.base_url + name);
    if (!stored) return tl::unexpected(stored.error());
    if (stored->body == expected_bytes) {
      Result<> replaced = put_object(name, bytes, "If-Match: " + stored->etag);
      if (replaced || replaced.error().code != ErrorCode::kAlreadyExists) return replaced;
    }
    return make_error(ErrorCode::kAborted, "{}{} has changed since it was read", settings_.base_url, name);
  }

  Result<> remove_object(const std::string& name) override {
    const Result<S3Response> removed = call("DELETE", settings_.base_url + name);
    if (removed || removed.error().code == ErrorCode::kNotFound) return {};
    return tl::unexpected(removed.error());
  }

 private:
  // Fails with kAlreadyExists if `condition_header` does not hold.
  Result<> put_object(const std::string& name, std::string_view bytes, const std::string& condition_header) {
    const Result<S3Response> written =
        call("PUT", settings_.base_url + name, bytes, condition_header.c_str());
    if (written) return {};
    if (written.error().code != ErrorCode::kAlreadyExists) return tl::unexpected(written.error());
    // An attempt whose reply was lost may have written it.
    const Result<std::string> stored = read_object(name);
    if (stored && *stored == bytes) return {};
    const bool is_conflict = stored || stored.error().code == ErrorCode::kNotFound;
    return tl::unexpected(is_conflict ? written.error() : stored.error());
  }

  Result<> probe_features(const std::string& name) {
    const auto require_feature = [&](bool is_supported, std::string_view defect) -> Result<> {
      if (is_supported) return {};
      return make_error(ErrorCode::kFailedPrecondition, "the store at {} cannot hold a backup safely: {}",
                        settings_.base_url, defect);
    };
    const auto require_refusal = [&](const std::string& header) -> Result<> {
      Result<> written = put_object(name, "refused", header);
      if (!written && written.error().code != ErrorCode::kAlreadyExists) return written;
      return require_feature(!written, fmt::format("it ignores the header {} of a PUT", quote_text(header)));
    };
    return create_object(name, "created")
        .and_then([&] { return require_refusal("If-None-Match: *"); })
        .and_then([&] { return require_refusal(fmt::format("If-Match: \"{:032}\"", 0)); })
        .and_then([&] {
          return replace_object(name, "created", "replaced").or_else([&](const Error& error) -> Result<> {
            if (error.code != ErrorCode::kAborted) return tl::unexpected(error);
            return require_feature(false, "it refuses a PUT whose If-Match has the object's ETag");
          });
        })
        .and_then([&] { return read_object(name); })
        .and_then([&](const std::string& bytes) {
          return require_feature(bytes == "replaced", "a GET does not return the latest PUT");
        })
        .and_then([&] { return list_names(kProbePrefix, ""); })
        .and_then([&](const std::vector<std::string>& names) {
          return require_feature(std::ranges::count(names, name) > 0, "a listing omits a new object");
        });
  }

  Result<S3Response> call(const char* method, const std::string& url, std::string_view payload = {},
                          const char* extra_header = nullptr) const {
    return retry_while_unavailable([&] { return send_request(method, url, payload, extra_header); });
  }

  Result<S3Response> send_request(const char* method, const std::string& url, std::string_view payload,
                                  const char* extra_header) const {
    // A handle keeps its connection.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(),
                                                                                 curl_easy_cleanup);
    CURL* handle = owner.get();
    curl_easy_reset(handle);
    std::vector<std::string> lines = {"x-amz-content-sha256: " + hash_payload(payload),
                                      "Content-Type: application/octet-stream"};
    if (!settings_.session_token.empty()) lines.push_back("x-amz-security-token: " + settings_.session_token);
    if (extra_header != nullptr) lines.emplace_back(extra_header);
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& line : lines) headers.reset(curl_slist_append(headers.release(), line.c_str()));

    S3Response response;
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, settings_.signature_scope.c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, settings_.access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kStallTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    if (!settings_.ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, settings_.ca_file.c_str());
    if (!payload.empty()) {
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(payload.size()));
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, payload.data());  // NOLINT: the size is set above.
    }
    if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK)
      return make_error(ErrorCode::kUnavailable, "{} {}: {}", method, url, curl_easy_strerror(code));
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
    if (curl_header* etag = nullptr;
        curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
      response.etag = etag->value;
    if (response.status / 100 == 2) return response;
    return make_error(classify_failure(response), "{} {}: status {}, code {}", method, url, response.status,
                      quote_text(response.get_error_code()));
  }

  static ErrorCode classify_failure(const S3Response& response) {
    if (response.status == 404 && response.get_error_code() == "NoSuchKey") return ErrorCode::kNotFound;
    // Without its code, the reply may be a proxy's, or cut off.
    if (response.status == 404 && response.get_error_code().empty()) return ErrorCode::kUnavailable;
    if (response.status == 412) return ErrorCode::kAlreadyExists;
    // 409: another conditional write of the object was in progress.
    if (response.status >= 500 || response.status == 409 || response.status == 429)
      return ErrorCode::kUnavailable;
    // Amazon S3 reports a stalled transfer with status 400, and a proxy with 408.
    if (response.get_error_code() == "RequestTimeout" || response.status == 408)
      return ErrorCode::kUnavailable;
    // A retry is signed with the clock's new time. ExpiredToken is final: only a restart reads another token.
    if (response.get_error_code() == "RequestTimeTooSkewed") return ErrorCode::kUnavailable;
    return ErrorCode::kFailedPrecondition;
  }

  const S3Settings settings_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const std::string& location) {
  for (const char* name : {"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) {
    if (get_environment(name).empty())
      return make_error(ErrorCode::kInvalidArgument, "an s3:// location needs the environment variable {}",
                        name);
  }
  S3Settings settings{
      .base_url = std::string(absl::StripSuffix(get_environment("AWS_ENDPOINT_URL"), "/")) + '/',
      .access_key_id = get_environment("AWS_ACCESS_KEY_ID"),
      .secret_access_key = get_environment("AWS_SECRET_ACCESS_KEY"),
      .session_token = get_environment("AWS_SESSION_TOKEN"),
      .signature_scope = fmt::format("aws:amz:{}:s3", get_environment("AWS_REGION", "us-east-1")),
      .ca_file = get_environment("AWS_CA_BUNDLE")};
  const std::vector<std::string> components = absl::StrSplit(location, '/', absl::SkipEmpty());
  if (components.empty())
    return make_error(ErrorCode::kInvalidArgument, "expected s3://BUCKET or s3://BUCKET/PATH");
  curl_global_init(CURL_GLOBAL_DEFAULT);
  settings.bucket_url = settings.base_url + escape_url_component(components.front());
  for (const std::string& component : components) {
    settings.base_url += escape_url_component(component) + '/';
    if (&component != &components.front()) settings.key_prefix += component + '/';
  }
  return std::make_unique<S3ObjectStore>(std::move(settings));
}

}  // namespace twinstore
