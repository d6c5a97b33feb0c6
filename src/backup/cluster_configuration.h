#pragma once

// A backup's copy of the cluster's keyspaces, settings and tokens.

#include <set>

#include "backup/repository.h"
#include "client/blocking_client.h"
#include "common/key_range.h"

namespace twinstore {

// The value for RepositoryCatalog.configuration. Anyone who can write a backup without a key could add a
// token to it, so that one gets none.
Result<wire::ClusterSettings> read_configuration(BlockingClient& client, CallOptions options,
                                                 const Repository& repository);

// The keyspaces of the backup's configuration. It may be older or newer than the restored moment, and so lack
// some that have records.
std::set<std::string, std::less<>> list_saved_keyspaces(const Repository& repository);

// Adds a backup's configuration to a cluster. It removes nothing, and each method may be repeated.
class ConfigurationRestorer {
 public:
  ConfigurationRestorer(BlockingClient& client, CallOptions options, const Repository& repository,
                        std::function<void(const std::string&)> report_notice)
      : client_(client),
        options_(options),
        repository_(repository),
        report_notice_(std::move(report_notice)) {}

  Result<> restore_keyspaces_and_settings();
  // Omits the tokens that could read a key that has not been restored. The command restores `range`, and its
  // restore with `finishing_id` counts as finished.
  Result<> restore_tokens(const KeyRange& range, const std::string& finishing_id);
  void report_omitted_tokens() const;

 private:
  Result<> restore_settings(const wire::ClusterSettings& current);
  Result<> apply_change(std::string_view method, const google::protobuf::Message& request);

  BlockingClient& client_;
  const CallOptions options_;
  const Repository& repository_;
  const wire::ClusterSettings saved_ = repository_.get_catalog().configuration();
  const std::function<void(const std::string&)> report_notice_;
  std::set<std::string> handled_tokens_;
};

}  // namespace twinstore
