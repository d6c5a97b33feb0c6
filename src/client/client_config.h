#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"

namespace twinstore {

// The contents of client.json.
struct ClientConfig {
  // Node URLs by site name. The client contacts no node of a site that is absent here.
  std::map<std::string, std::vector<std::string>> sites;
  std::string ca_file;
  // The CA's certificate revocation list. Empty: revocation is not checked.
  std::string crl_file;
  std::string token;
  // The site to prefer when a request has no reachable owner. Empty: any.
  std::string home_site;
  // Sent as Twinstore-Office, by which an overloaded node shares its capacity if the token names no office.
  std::string office;
  // Sent as Twinstore-Actor: the person or program behind the token. Changes and the read log record it.
  std::string actor;
};

// A relative `ca_file` or `crl_file` is resolved against the directory of `path`.
Result<ClientConfig> read_client_config(const std::filesystem::path& path);

}  // namespace twinstore
