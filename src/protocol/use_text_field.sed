# protoc's serializers only log a `string` field that is not UTF-8. This makes them call write_text_field() instead.
1 i #include "protocol/text_field.h"
/::VerifyUtf8String($/,/");$/ d
s/stream->WriteString\(MaybeAliased\)\?(/::clustermap::write_text_field(stream, /
