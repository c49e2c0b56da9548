#pragma once

#include "map/json_writer.h"
#include "module/transaction.h"

namespace clustermap::module {

// Writes the fields `deleted_overrides` and `deleted_override_count`, unless the transaction deleted no override.
void write_deleted_overrides(map::JsonWriter& writer, const Transaction& transaction);

}  // namespace clustermap::module
