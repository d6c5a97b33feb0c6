#pragma once

#include <optional>
#include <string>

#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The form in which an update travels and is stored: itself if it is small, else MapUpdate.compressed.
wire::MapUpdate pack_update(const wire::MapUpdate& update);

// These fail if the Zstandard frame is malformed.
[[nodiscard]] bool unpack_update(const std::string& frame, wire::MapUpdate& update);
std::optional<wire::MapUpdate> unpack_if_compressed(const wire::MapUpdate& packed);

}  // namespace twinstore
