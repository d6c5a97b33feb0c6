#pragma once

#include "replication/replica.h"

namespace twinstore {

// Passes `request` to `done`, possibly inline, with the state or the cells that it asks for.
void serve_salvage_read(Replica& replica, const wire::SalvageRead& request,
                        std::function<void(wire::SalvageRead)> done);

}  // namespace twinstore
