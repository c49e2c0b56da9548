// A module that takes all the fuel that it can, and then gets, seeks and puts one record.
#include "module/abi.h"

extern "C" CLUSTERMAP_EXPORT("record_format_4") void declare_record_format() {}

uint32_t module_invoke(uint32_t /*input_size*/) {
  host_add_fuel(UINT64_MAX);
  host_get_record("t/a", 3, nullptr, 0);
  host_seek_key("t/a", 3, 3, nullptr);
  host_put_record("t/a", 3, "1", 1);
  return static_cast<uint32_t>(clustermap::abi::Verdict::kOk);
}
