// twinstore alert.

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "cluster/alert_policy.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr Duration kWebhookTimeout = 10s;
constexpr Duration kWebhookRetryDelay = 5s;
// An open connection outlasts what stops new clients, such as an expired certificate.
constexpr Duration kReconnectInterval = 5s;

struct AlertArguments {
  std::string url;
  std::string ca_file = "/etc/ssl/certs/ca-certificates.crt";
  double interval_seconds = 1;
  double hold_seconds = 10;
};

struct WebhookUrl {
  std::string origin;
  // It often holds a secret, so it is never logged.
  std::string target;
};

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

Result<WebhookUrl> parse_webhook_url(const std::string& url) {
  constexpr std::string_view kScheme = "https://";
  const size_t path_start = std::min(url.find('/', kScheme.size()), url.size());
  WebhookUrl parsed{url.substr(0, path_start), path_start < url.size() ? url.substr(path_start) : "/"};
  const bool is_printable = std::ranges::all_of(url, [](char byte) { return byte > ' ' && byte <= '~'; });
  if (!url.starts_with(kScheme) || path_start == kScheme.size() || !is_printable ||
      parsed.origin.find_first_of("@?#") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--webhook must be https://HOST[:PORT][/PATH], in ASCII without spaces or a user name");
  }
  return parsed;
}

Result<> post_body(EventLoop& loop, HttpClient& client, const WebhookUrl& url, std::string body) {
  Result<HttpResponse> response;
  client.send(
      url.origin,
      {.target = url.target, .headers = {{"content-type", "application/json"}}, .body = std::move(body)},
      kWebhookTimeout, [&](Result<HttpResponse> result) {
        response = std::move(result);
        loop.stop();
      });
  loop.run();
  if (!response) return tl::unexpected(response.error());
  if (response->status / 100 == 2) return {};
  return make_error(ErrorCode::kUnavailable, "HTTP status {}", response->status);
}

Result<int> run_alerts(const ClientArguments& client_arguments, const AlertArguments& arguments) {
  const Result<WebhookUrl> url = parse_webhook_url(arguments.url);
  if (!url) return tl::unexpected(url.error());
  const auto tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = arguments.ca_file});
  if (!tls) return tl::unexpected(tls.error());
  auto client = client_arguments.create_client({});
  if (!client) return tl::unexpected(client.error());

  EventLoop loop;
  AlertPolicy policy(convert_seconds(arguments.hold_seconds));
  v1::GetStatusRequest request;
  request.set_omit_volumes(true);
  Time next_post_time = loop.now();
  // A post runs on its own thread, so that a webhook that does not answer interrupts no sampling.
  const auto post_alert = [&](const std::string& body) {
    EventLoop post_loop;
    const auto webhook = make_http_client(post_loop, *tls, {.max_response_bytes = size_t{1} << 20});
    return post_body(post_loop, *webhook, *url, body).map([&] {
      spdlog::info("posted to {}: {}", url->origin, body);
    });
  };
  std::future<Result<>> post;
  Time reconnect_time = loop.now() + kReconnectInterval;
  while (true) {
    if (loop.now() >= reconnect_time) {
      client = client_arguments.create_client({});
      reconnect_time = loop.now() + kReconnectInterval;
    }
    const auto status = client.and_then([&](const auto& connected) {
      return connected->template call_admin<v1::GetStatusResponse>("GetStatus", request,
                                                                   client_arguments.get_call_options());
    });
    if (post.valid() && post.wait_for(0s) == std::future_status::ready) {
      if (const Result<> posted = post.get(); posted) {
        policy.mark_delivered();
      } else {
        spdlog::error("cannot post to {}: {}; retrying in {} s", url->origin, posted.error().message,
                      kWebhookRetryDelay / 1s);
        next_post_time = loop.now() + kWebhookRetryDelay;
      }
    }
    policy.add_sample(status, loop.now());
    if (!post.valid() && loop.now() >= next_post_time) {
      if (const auto body = policy.get_pending_body())
        post = std::async(std::launch::async, post_alert, *body);
    }
    std::this_thread::sleep_for(convert_seconds(arguments.interval_seconds));
  }
}

void add_alert_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("alert", "Post to a webhook whenever the health codes change");
  const auto client_arguments = add_client_options(*command, {.timeout_seconds = 5});
  const auto arguments = std::make_shared<AlertArguments>();
  command->add_option("--webhook", arguments->url, "The HTTPS URL that receives each alert as JSON")
      ->envname("TWINSTORE_WEBHOOK")
      ->required();
  command->add_option("--webhook-ca-file", arguments->ca_file, "The CA certificates that verify the webhook")
      ->check(check_path_argument)
      ->envname("TWINSTORE_WEBHOOK_CA_FILE")
      ->capture_default_str();
  command->add_option("--interval", arguments->interval_seconds, "Seconds between status requests")
      ->check(CLI::Range(0.05, 3600.0))
      ->capture_default_str();
  command
      ->add_option("--hold", arguments->hold_seconds,
                   "Seconds that a change must last before it is posted, unless it is critical")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  set_action(*command, [=] { return run_alerts(*client_arguments, *arguments); });
}

const CommandRegistration kRegistration(add_alert_command);

}  // namespace
}  // namespace twinstore
