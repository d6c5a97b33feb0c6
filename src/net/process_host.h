#pragma once

#include <memory>
#include <vector>

#include "common/process_config.h"
#include "common/state_file.h"
#include "net/bulk_thread.h"
#include "net/descriptor_budget.h"
#include "net/event_loop.h"
#include "net/peer_transport.h"

namespace twinstore {

// What every server process has: an event loop, a listening peer transport that knows all addresses in
// the topology, a state file, certificate reload on SIGHUP, and exit on SIGTERM or SIGINT.
class ProcessHost {
 public:
  // Also names the process in the log, and raises the limit on open files.
  static Result<std::unique_ptr<ProcessHost>> start(const ProcessConfig& config);

  EventLoop& get_loop() { return loop_; }
  PeerTransport& get_transport() { return *transport_; }
  // Only a node has one. run() stops it before returning.
  BulkThread& get_bulk_thread() { return *bulk_thread_; }
  StateFile& get_state_file() { return *state_file_; }
  [[nodiscard]] const DescriptorBudget& get_descriptor_budget() const { return descriptor_budget_; }
  // Loads the process's credentials for `role`, and reloads them on SIGHUP.
  Result<std::shared_ptr<TlsContext>> load_tls_context(TlsRole role);
  // `handler` runs after each reload that accepted the files.
  void set_reload_handler(Task handler) { reload_handler_ = std::move(handler); }

  // Delivers peer messages to `handler` until SIGTERM, SIGINT or EventLoop::stop(). If the process has
  // not exited `shutdown_timeout` later, as when a disk hangs, it exits with code 0 without further cleanup.
  void run(PeerHandler& handler, Duration shutdown_timeout = 3s);

 private:
  explicit ProcessHost(TlsFiles tls_files) : tls_files_(std::move(tls_files)) {}
  void reload_certificates();

  TlsFiles tls_files_;
  DescriptorBudget descriptor_budget_;
  EventLoop loop_;
  std::vector<std::shared_ptr<TlsContext>> tls_contexts_;
  Task reload_handler_;
  std::unique_ptr<PeerTransport> transport_;
  std::unique_ptr<BulkThread> bulk_thread_;
  std::unique_ptr<StateFile> state_file_;
};

// Raises the soft RLIMIT_NOFILE to the hard limit, and grows the kernel's descriptor table. Call it before
// starting threads: afterwards each doubling of the table blocks the caller for tens of milliseconds
// (journal/measurements/throughput.md). Returns the soft limit.
size_t raise_open_file_limit();

}  // namespace twinstore
