// A module that traps in a static constructor, and so on every command and query.
#include <stdexcept>

#include "module/abi.h"

namespace clustermap {

[[gnu::constructor, gnu::noinline]] void initialize_tables() { throw std::logic_error("this module always traps"); }

}  // namespace clustermap

uint32_t module_invoke(uint32_t /*input_size*/) { return static_cast<uint32_t>(clustermap::abi::Verdict::kOk); }
