#include "lab/drills/alert_receiver.h"

#include "common/process_config.h"

namespace twinstore {

AlertReceiver::AlertReceiver(Drill& drill) {
  const LabLayout& layout = drill.get_cluster().get_layout();
  // A node's certificate is valid for the loopback address.
  const TlsFiles files = get_tls_files(layout.directory / layout.topology.nodes.front().name);
  const auto tls = get_value_or_throw(TlsContext::load(TlsRole::kHttpServer, files));
  Result<std::unique_ptr<HttpServer>> server;
  thread_.run_task(
      [&] { server = HttpServer::start(thread_.get_loop(), tls, {.listen_address = "127.0.0.1:0"}, *this); });
  server_ = get_value_or_throw(std::move(server));
  auto process = ChildProcess::start(
      {.arguments = {get_program_path("twinstore"), "alert", "--config", layout.get_client_config_path(),
                     "--webhook", fmt::format("https://127.0.0.1:{}/", server_->get_port()),
                     "--webhook-ca-file", files.ca_file, "--interval", "0.05"},
       .log_path = layout.directory / "alert.log"});
  const auto has_first_post = [this] {
    const std::scoped_lock lock(mutex_);
    return !bodies_.empty();
  };
  if (!process || !wait_until(has_first_post, drill.get_options().wait_timeout)) {
    thread_.stop();
    throw DrillError(process ? "twinstore alert posted nothing; see alert.log" : process.error().message);
  }
  process_ = *std::move(process);
}

size_t AlertReceiver::count_alerts(std::string_view code) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(bodies_,
                               [&](const std::string& body) { return body.find(code) != std::string::npos; });
}

tl::expected<HttpHandler::BodyHandler, HttpResponse> AlertReceiver::accept_request(
    const HttpRequest& /*head*/) {
  return [this](std::string body, const HttpResponder& respond) {
    const std::scoped_lock lock(mutex_);
    bodies_.push_back(std::move(body));
    respond({});
  };
}

}  // namespace twinstore
