// Compiled once per module, with MODULE_DIRECTORY naming the directory of its build products.
#include "sandbox/embedded_module.h"

#define EMBED_FILE(symbol, file_name)                                                                     \
  asm(".pushsection .rodata\n" #symbol "_begin: .incbin \"" MODULE_DIRECTORY "/" file_name "\"\n" #symbol \
      "_end:\n.popsection");                                                                              \
  extern "C" [[gnu::visibility("hidden")]] const char symbol##_begin[], symbol##_end[]

EMBED_FILE(module_wasm, "module.wasm");
EMBED_FILE(module_shared_object, "module.so");

namespace clustermap::sandbox {

EmbeddedModule get_embedded_module() {
  return {{module_wasm_begin, module_wasm_end}, {module_shared_object_begin, module_shared_object_end}};
}

}  // namespace clustermap::sandbox
