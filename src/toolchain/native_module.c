// Wraps the output of wasm2c in a self-contained shared object: this is the wasm2c runtime, implemented on NativeHost.
// Out-of-bounds accesses hit the host's guard pages.
#include "guest.c"
#include "sandbox/native_interface.h"

enum { kWasmPageBytes = 64 << 10 };

static const struct NativeHost* host;

bool wasm_rt_is_initialized(void) { return true; }

void wasm_rt_trap(wasm_rt_trap_t trap) {
  if (trap == WASM_RT_TRAP_OOB) host->raise_trap(kMemoryAccessTrap);
  host->raise_trap(trap == WASM_RT_TRAP_DIV_BY_ZERO ? kDivisionByZeroTrap : kOtherTrap);
  abort();
}

// The linker emits each signature once, so distinct registrations are distinct types.
uint32_t wasm_rt_register_func_type(uint32_t parameter_count, uint32_t result_count, ...) {
  static uint32_t type_count;
  return ++type_count;
}

void wasm_rt_allocate_memory(wasm_rt_memory_t* memory, uint32_t page_count, uint32_t max_page_count) {
  *memory = (wasm_rt_memory_t){.max_pages = max_page_count};
  wasm_rt_grow_memory(memory, page_count);
}

uint32_t wasm_rt_grow_memory(wasm_rt_memory_t* memory, uint32_t added_page_count) {
  const uint32_t old_page_count = memory->pages;
  if (added_page_count > memory->max_pages - old_page_count) return UINT32_MAX;
  memory->pages += added_page_count;
  memory->size = memory->pages * kWasmPageBytes;
  memory->data = (uint8_t*)host->grow_memory(memory->size);
  return old_page_count;
}

// One loaded copy of this shared object has one instance, whose table is constant.
static wasm_rt_funcref_t* table_elements;

void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t max_size) {
  table_elements = calloc(size, sizeof *table_elements);
  *table = (wasm_rt_funcref_table_t){.data = table_elements, .max_size = max_size, .size = size};
}

__attribute__((destructor)) static void free_table(void) { free(table_elements); }

typedef struct Z_host_v4_instance_t* Imports;
#define CALL_HOST(call, ...) host->call_host(call, &(struct HostCallArguments){{__VA_ARGS__}})

void Z_host_v4Z_read_input(Imports imports, u32 buffer) { CALL_HOST(kReadInputCall, buffer); }
u32 Z_host_v4Z_get_record(Imports imports, u32 key, u32 key_size, u32 value, u32 capacity) {
  return CALL_HOST(kGetRecordCall, key, key_size, value, capacity);
}
u32 Z_host_v4Z_seek_key(Imports imports, u32 key, u32 key_size, u32 prefix_size, u32 found_key) {
  return CALL_HOST(kSeekKeyCall, key, key_size, prefix_size, found_key);
}
void Z_host_v4Z_put_record(Imports imports, u32 key, u32 key_size, u32 value, u32 value_size) {
  CALL_HOST(kPutRecordCall, key, key_size, value, value_size);
}
void Z_host_v4Z_delete_record(Imports imports, u32 key, u32 key_size) { CALL_HOST(kDeleteRecordCall, key, key_size); }
void Z_host_v4Z_write_output(Imports imports, u32 channel, u32 data, u32 size) {
  CALL_HOST(kWriteOutputCall, channel, data, size);
}
void Z_host_v4Z_enter_stage(Imports imports, u32 stage) { CALL_HOST(kEnterStageCall, stage); }
void Z_host_v4Z_add_fuel(Imports imports, u64 fuel) { CALL_HOST(kAddFuelCall, fuel); }
void Z_host_v4Z_raise_fault(Imports imports, u32 kind) { CALL_HOST(kRaiseFaultCall, kind); }
void Z_host_v4Z_crash_worker(Imports imports) { CALL_HOST(kCrashWorkerCall, 0); }
u64 Z_host_v4Z_get_process_random(Imports imports) { return CALL_HOST(kGetProcessRandomCall, 0); }
u64 Z_host_v4Z_get_used_fuel(Imports imports) { return CALL_HOST(kGetUsedFuelCall, 0); }
void Z_host_v4Z_declare_priority(Imports imports) { CALL_HOST(kDeclarePriorityCall, 0); }

static void create_instance(void* instance, const struct NativeHost* native_host) {
  host = native_host;
  Z_guest_init_module();
  Z_guest_instantiate(instance, NULL);
}

static void run_constructors(void* instance) { Z_guestZ__initialize(instance); }

static uint32_t invoke_module(void* instance, uint32_t input_size) { return Z_guestZ_invoke(instance, input_size); }

__attribute__((visibility("default")))
const struct NativeModule native_module __asm__(CLUSTERMAP_NATIVE_MODULE_SYMBOL) = {
    .instance_size = sizeof(Z_guest_instance_t),
    .fuel_offset = offsetof(Z_guest_instance_t, w2c_fuel),
    .call_depth_offset = offsetof(Z_guest_instance_t, w2c_call_depth),
    .function_index_offset = offsetof(Z_guest_instance_t, w2c_function_index),
    .stack_pointer_offset = offsetof(Z_guest_instance_t, w2c___stack_pointer),
    .create_instance = create_instance,
    .run_constructors = run_constructors,
    .invoke_module = invoke_module,
};
