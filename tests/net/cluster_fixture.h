#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/files.h"
#include "common/process_config.h"
#include "net/cluster_directory.h"
#include "net/event_loop.h"
#include "net/tls_context.h"

namespace twinstore {

using testing::HasSubstr;

inline std::filesystem::path get_example_path(const std::string& name = "single-machine.toml") {
  return std::filesystem::path(TWINSTORE_SOURCE_DIRECTORY) / "deploy" / name;
}

// Provides an event loop, and a cluster directory for the example topology.
class ClusterFixture : public testing::Test {
 protected:
  ClusterFixture() {
    std::string pattern = testing::TempDir() + "twinstore-net-XXXXXX";
    root = mkdtemp(pattern.data());
    create_cluster_directory(get_example_path(), root).value();
  }
  ~ClusterFixture() override { std::filesystem::remove_all(root); }

  std::shared_ptr<TlsContext> load_tls(TlsRole role, const std::string& process_name) {
    return TlsContext::load(role, get_tls_files(root / process_name)).value();
  }

  // The credentials of `process_name` in a second cluster, trusting this cluster's CA as well as its own.
  std::shared_ptr<TlsContext> load_foreign_tls(TlsRole role, const std::string& process_name) {
    create_cluster_directory(get_example_path(), root / "foreign").value();
    const TlsFiles files = get_tls_files(root / "foreign" / process_name);
    EXPECT_TRUE(write_file_atomically(
        files.ca_file, read_file(files.ca_file).value() + read_file(root / "ca/ca.pem").value()));
    EXPECT_TRUE(write_file_atomically(
        files.crl_file, read_file(files.crl_file).value() + read_file(root / "ca/crl.pem").value()));
    return TlsContext::load(role, files).value();
  }

  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done) { return loop.run_until(is_done, 60s); }
  void run_for(Duration duration) {
    loop.run_until([] { return false; }, duration);
  }

  std::filesystem::path root;
  EventLoop loop;
};

}  // namespace twinstore
