// Build tool: `instrument_wasm INPUT OUTPUT` compiles the fuel and call depth limits into a module, so that every
// engine traps at the same instruction. The host reads and writes these exported globals:
//   fuel            remaining fuel; the module traps once it is negative
//   call_depth      the module traps once it exceeds abi::kMaxCallDepth
//   function_index  the innermost active function of namespace clustermap
//   stack_pointer   the compiler's own global, negative after an overflow of the stack in linear memory
#include <wabt/binary-reader-ir.h>
#include <wabt/binary-reader.h>
#include <wabt/binary-writer.h>
#include <wabt/cast.h>
#include <wabt/error-formatter.h>
#include <wabt/ir.h>
#include <wabt/stream.h>

#include <iostream>
#include <regex>

#include "module/abi.h"

namespace {

using wabt::ExprList;
using wabt::ExprType;
using wabt::Opcode;
using wabt::Var;

Var make_variable(size_t index) { return Var(static_cast<wabt::Index>(index), {}); }

// Inserts instructions before a fixed position.
class Emitter {
 public:
  Emitter(ExprList& body, ExprList::iterator position) : body_(body), position_(position) {}

  template <typename Instruction, typename Operand>
  void emit_instruction(const Operand& operand) {
    body_.insert(position_, std::make_unique<Instruction>(operand));
  }

  // Consumes the condition on the operand stack.
  void emit_conditional_trap() {
    auto branch = std::make_unique<wabt::IfExpr>();
    branch->true_.exprs.push_back(std::make_unique<wabt::UnreachableExpr>());
    body_.insert(position_, std::move(branch));
  }

 private:
  ExprList& body_;
  ExprList::iterator position_;
};

struct Globals {
  Var fuel;
  Var call_depth;
  Var function_index;
};

class FunctionInstrumenter {
 public:
  FunctionInstrumenter(wabt::Func& function, wabt::Index index, const Globals& globals)
      : function_(function),
        index_(index),
        globals_(globals),
        depth_local_(make_variable(function.GetNumParamsAndLocals())),
        size_local_(make_variable(function.GetNumParamsAndLocals() + 1)),
        is_reported_(function.name.starts_with("$clustermap::") || function.name == "$module_invoke") {}

  void instrument_function() {
    function_.local_types.AppendDecl(wabt::Type::I32, 2);
    instrument_block(function_.exprs);
    Emitter entry(function_.exprs, function_.exprs.begin());
    emit_function_index(entry);
    emit_unit_charge(entry);
    if (has_calls_) emit_depth_check(entry);
  }

 private:
  void instrument_block(ExprList& body) {
    for (auto next = body.begin(); next != body.end();) {
      const auto current = next++;
      Emitter before(body, current);
      switch (current->type()) {
        case ExprType::Block:
          instrument_block(wabt::cast<wabt::BlockExpr>(&*current)->block.exprs);
          break;
        case ExprType::If:
          instrument_block(wabt::cast<wabt::IfExpr>(&*current)->true_.exprs);
          instrument_block(wabt::cast<wabt::IfExpr>(&*current)->false_);
          break;
        case ExprType::Loop: {
          ExprList& loop_body = wabt::cast<wabt::LoopExpr>(&*current)->block.exprs;
          instrument_block(loop_body);
          emit_unit_charge({loop_body, loop_body.begin()});
          break;
        }
        case ExprType::Call:
        case ExprType::CallIndirect:
          // Each call site publishes its own depth, so a return needs no decrement.
          has_calls_ = true;
          before.emit_instruction<wabt::LocalGetExpr>(depth_local_);
          before.emit_instruction<wabt::GlobalSetExpr>(globals_.call_depth);
          emit_function_index({body, next});
          break;
        case ExprType::MemoryCopy:
        case ExprType::MemoryFill:
          emit_size_charge(before);
          break;
        default:
          break;
      }
    }
  }

  void emit_function_index(Emitter emitter) const {
    if (!is_reported_) return;
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I32(index_));
    emitter.emit_instruction<wabt::GlobalSetExpr>(globals_.function_index);
  }

  void emit_unit_charge(Emitter emitter) const {
    emitter.emit_instruction<wabt::GlobalGetExpr>(globals_.fuel);
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I64(1));
    emit_fuel_update(emitter);
  }

  // The byte count is on top of the operand stack and stays there.
  void emit_size_charge(Emitter emitter) const {
    emitter.emit_instruction<wabt::LocalTeeExpr>(size_local_);
    emitter.emit_instruction<wabt::GlobalGetExpr>(globals_.fuel);
    emitter.emit_instruction<wabt::LocalGetExpr>(size_local_);
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I32(clustermap::abi::kBytesPerFuel));
    emitter.emit_instruction<wabt::BinaryExpr>(Opcode::I32DivU);
    emitter.emit_instruction<wabt::ConvertExpr>(Opcode::I64ExtendI32U);
    emit_fuel_update(emitter);
  }

  // Consumes the remaining fuel and the charge on the operand stack.
  void emit_fuel_update(Emitter emitter) const {
    emitter.emit_instruction<wabt::BinaryExpr>(Opcode::I64Sub);
    emitter.emit_instruction<wabt::GlobalSetExpr>(globals_.fuel);
    emitter.emit_instruction<wabt::GlobalGetExpr>(globals_.fuel);
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I64(0));
    emitter.emit_instruction<wabt::CompareExpr>(Opcode::I64LtS);
    emitter.emit_conditional_trap();
  }

  void emit_depth_check(Emitter emitter) const {
    emitter.emit_instruction<wabt::GlobalGetExpr>(globals_.call_depth);
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I32(1));
    emitter.emit_instruction<wabt::BinaryExpr>(Opcode::I32Add);
    emitter.emit_instruction<wabt::LocalTeeExpr>(depth_local_);
    emitter.emit_instruction<wabt::GlobalSetExpr>(globals_.call_depth);
    emitter.emit_instruction<wabt::LocalGetExpr>(depth_local_);
    emitter.emit_instruction<wabt::ConstExpr>(wabt::Const::I32(clustermap::abi::kMaxCallDepth));
    emitter.emit_instruction<wabt::CompareExpr>(Opcode::I32GtU);
    emitter.emit_conditional_trap();
  }

  wabt::Func& function_;
  wabt::Index index_;
  const Globals& globals_;
  Var depth_local_;
  Var size_local_;
  bool is_reported_;
  bool has_calls_ = false;
};

void export_global(wabt::Module& module, const char* name, const Var& global) {
  auto field = std::make_unique<wabt::ExportModuleField>();
  field->export_ = {name, wabt::ExternalKind::Global, global};
  module.AppendField(std::move(field));
}

Var add_exported_global(wabt::Module& module, const char* name, const wabt::Const& initial_value) {
  Var global = make_variable(module.globals.size());
  auto field = std::make_unique<wabt::GlobalModuleField>();
  field->global.type = initial_value.type();
  field->global.mutable_ = true;
  field->global.init_expr.push_back(std::make_unique<wabt::ConstExpr>(initial_value));
  module.AppendField(std::move(field));
  export_global(module, name, global);
  return global;
}

// Reduces a demangled symbol to its qualified name. wabt prefixes each name with '$'.
std::string shorten_function_name(const std::string& symbol) {
  static const std::regex kOmittedText(R"(\(anonymous namespace\)::|__2::|\[abi:\w+\])");
  std::string name;
  int template_depth = 0;
  for (const char character : std::regex_replace(symbol.substr(1), kOmittedText, "")) {
    if (character == '<') ++template_depth;
    if (template_depth == 0 && character == '(') break;
    if (template_depth == 0) name += character;
    if (character == '>') --template_depth;
  }
  return "$" + name.substr(name.rfind(' ', name.find("operator")) + 1);
}

void instrument_module(wabt::Module& module) {
  export_global(module, "stack_pointer", make_variable(0));
  const Globals globals{add_exported_global(module, "fuel", wabt::Const::I64()),
                        add_exported_global(module, "call_depth", wabt::Const::I32()),
                        add_exported_global(module, "function_index", wabt::Const::I32(UINT32_MAX))};
  for (wabt::Index index = module.num_func_imports; index < module.funcs.size(); ++index) {
    wabt::Func& function = *module.funcs[index];
    function.name = shorten_function_name(function.name);
    FunctionInstrumenter(function, index, globals).instrument_function();
  }
}

void instrument_file(const char* input_path, const char* output_path) {
  std::vector<uint8_t> input;
  wabt::ReadBinaryOptions read_options;
  read_options.read_debug_names = true;
  wabt::Errors errors;
  wabt::Module module;
  if (Failed(wabt::ReadFile(input_path, &input)) ||
      Failed(ReadBinaryIr(input_path, input.data(), input.size(), read_options, &errors, &module))) {
    throw std::runtime_error("cannot read the module: " + FormatErrorsToString(errors, wabt::Location::Type::Binary));
  }
  for (const wabt::Import* import : module.imports) {
    if (import->module_name != clustermap::abi::kImportModule) {
      throw std::runtime_error("the module needs the system call " + import->field_name + ", which no host provides");
    }
  }
  instrument_module(module);
  wabt::WriteBinaryOptions write_options;
  write_options.write_debug_names = true;
  wabt::MemoryStream output;
  if (Failed(WriteBinaryModule(&output, &module, write_options)) || Failed(output.WriteToFile(output_path))) {
    throw std::runtime_error(std::string("cannot write ") + output_path);
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw std::runtime_error("usage: instrument_wasm INPUT OUTPUT");
  instrument_file(arguments[1], arguments[2]);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
