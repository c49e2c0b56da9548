# protoc selects a oneof's field before it allocates the message, so after std::bad_alloc the destructor would delete
# an uninitialized pointer. This swaps the two lines.
/^    set_has_.*();$/ {
  N
  /CreateMaybeMessage/ s/\(.*\)\n\(.*\)/\2\n\1/
}
