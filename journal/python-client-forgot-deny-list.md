# The Python client forgot its deny list

Found by a model testing the clients.

**Symptom.** After `os.chdir()` or a drop of privileges, a `Client` sent its token to a server whose key was denied.

**Cause.** It kept the relative directory of `Client("client.toml")`, and took any error of `stat` for a missing file.

**Fix.** The paths are absolute. Only a missing file empties the list; another error keeps it, or stops a start. The C++
library already did both.

**Test.** `test_deny_list_holds_after_a_change_of_directory_and_while_it_is_inaccessible` in
`tests/integration/test_python_trust.py`.
