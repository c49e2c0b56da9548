# Python's `get_object_mapping` gave a wrong PG for a `str`

**Found by.** A model testing the clients, by reading.

**Symptom.** The PG differed from that of the encoded name, without an error.

**Cause.** `ctypes` passes a `str` as wide characters, of which the library hashed the first bytes.

**Fix.** A `str` is encoded as UTF-8, as by `get_placement`.

**Cost.** A program that passed a `str`, against the annotation, gets other PGs than before.

**Test.** `test_peering.py`: `test_object_name_may_be_text`.
