#pragma once

#include <stddef.h>
#include <stdint.h>

// The binary interface of a module's shared object, in C. A member loads shared objects that the previous release
// built, so any change needs a new symbol name. So does a new host interface, or an earlier binary would run the module
// without it.
#define CLUSTERMAP_NATIVE_MODULE_SYMBOL "clustermap_native_module_v4"

// The imports of module/abi.h.
enum HostCall {
  kReadInputCall,
  kGetRecordCall,
  kSeekKeyCall,
  kPutRecordCall,
  kDeleteRecordCall,
  kWriteOutputCall,
  kEnterStageCall,
  kAddFuelCall,
  kRaiseFaultCall,
  kCrashWorkerCall,
  kGetProcessRandomCall,
  kGetUsedFuelCall,
  kDeclarePriorityCall,
};

struct HostCallArguments {
  uint64_t values[4];
};

// The distinctions that both engines can make between traps.
enum Trap { kNoTrap, kMemoryAccessTrap, kDivisionByZeroTrap, kOtherTrap };

struct NativeHost {
  uint64_t (*call_host)(enum HostCall call, const struct HostCallArguments* arguments);
  // Makes `size` bytes of linear memory accessible and returns their address, which never changes.
  char* (*grow_memory)(uint32_t size);
  // Does not return.
  void (*raise_trap)(enum Trap trap);
};

struct NativeModule {
  // An instance is plain data, which the host allocates, copies and restores in place.
  size_t instance_size;
  // Of the exported globals, within an instance.
  size_t fuel_offset;
  size_t call_depth_offset;
  size_t function_index_offset;
  size_t stack_pointer_offset;

  void (*create_instance)(void* instance, const struct NativeHost* host);
  void (*run_constructors)(void* instance);
  uint32_t (*invoke_module)(void* instance, uint32_t input_size);
};
