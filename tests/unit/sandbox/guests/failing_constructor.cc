// A module that traps in a static constructor.
#include <stdexcept>

#include "module/abi.h"

[[gnu::constructor]] void initialize_tables() { throw std::logic_error("the constructor failed"); }

uint32_t module_invoke(uint32_t /*input_size*/) { return static_cast<uint32_t>(clustermap::abi::Verdict::kOk); }
