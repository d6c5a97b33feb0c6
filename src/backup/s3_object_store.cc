// The S3 REST API with path-style URLs. libcurl signs the requests.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <thread>
#include <vector>

#include "backup/object_store.h"
#include "common/runtime.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr int kMaxAttemptCount = 6;
constexpr Duration kFirstRetryDelay = 250ms;
constexpr long kStallTimeoutSeconds = 30;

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

  // The texts of the XML elements of `body` that are named `name`.
  [[nodiscard]] std::vector<std::string> list_elements(std::string_view name) const {
    const std::string tag = fmt::format("<{}>", name);
    std::vector<std::string> texts;
    for (size_t start = body.find(tag); start != std::string::npos; start = body.find(tag, start)) {
      start += tag.size();
      texts.push_back(body.substr(start, body.find('<', start) - start));
    }
    return texts;
  }

  // As "NoSuchKey", from the XML of an error.
  [[nodiscard]] std::string get_error_code() const {
    const std::vector<std::string> codes = list_elements("Code");
    return codes.empty() ? "" : codes.front();
  }
};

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

  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    return std::make_unique<S3ObjectStore>(settings_);
  }

  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              const std::string& start_after) override {
    std::vector<std::string> names;
    const int path_depth = static_cast<int>(std::ranges::count(settings_.key_prefix, '/'));
    for (std::string continuation;;) {
      // The signature needs the parameters in alphabetical order.
      const Result<S3Response> page = call(
          "GET", fmt::format("{}?{}list-type=2&prefix={}&start-after={}", settings_.bucket_url, continuation,
                             escape_url_component(settings_.key_prefix + prefix),
                             escape_url_component(settings_.key_prefix + std::max(prefix, start_after))));
      if (!page) return tl::unexpected(page.error());
      for (const std::string& key : page->list_elements("Key")) {
        // XML may escape characters of the location's path, but none of a name.
        const std::vector<std::string> parts = absl::StrSplit(key, absl::MaxSplits('/', path_depth));
        names.push_back(parts.back());
      }
      const std::vector<std::string> tokens = page->list_elements("NextContinuationToken");
      if (tokens.empty() || tokens.front().empty()) return names;
      continuation = fmt::format("continuation-token={}&", escape_url_component(tokens.front()));
    }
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

  // Repeats the request after a failure that may be transient.
  Result<S3Response> call(const char* method, const std::string& url, std::string_view payload = {},
                          const char* extra_header = nullptr) const {
    for (int attempt_index = 0;; ++attempt_index) {
      Result<S3Response> response = send_request(method, url, payload, extra_header);
      if (response || response.error().code != ErrorCode::kUnavailable ||
          attempt_index + 1 == kMaxAttemptCount)
        return response;
      std::this_thread::sleep_for(kFirstRetryDelay * (1 << attempt_index));
    }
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
    if (response.status == 412) return ErrorCode::kAlreadyExists;
    // 409: another conditional write of the object was in progress.
    if (response.status >= 500 || response.status == 409 || response.status == 429)
      return ErrorCode::kUnavailable;
    // Amazon S3 reports a stalled transfer with status 400, and a proxy with 408.
    if (response.get_error_code() == "RequestTimeout" || response.status == 408)
      return ErrorCode::kUnavailable;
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
