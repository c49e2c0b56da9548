"""Shell completion. Each script passes the typed words to `clustermapctl __complete`, which reads the table."""

from clustermapctl.operation import Invocation

# The only candidate if the shell should complete a file name.
FILE_MARKER = ":file"

SCRIPTS = {
    "bash": r"""_clustermapctl() {
  local candidates
  candidates=$("${1/#\~/$HOME}" __complete "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
  COMPREPLY=()
  if [[ $candidates == :file ]]; then
    compopt -o default
  elif [[ -n $candidates ]]; then
    mapfile -t COMPREPLY <<<"$candidates"
  fi
}
complete -F _clustermapctl clustermapctl
""",
    "zsh": r"""#compdef clustermapctl
_clustermapctl() {
  local -a candidates
  candidates=(${(f)"$(${~words[1]} __complete "${(@)words[2,CURRENT]}" 2>/dev/null)"})
  if [[ $candidates == :file ]]; then
    _files
  else
    compadd -a candidates
  fi
}
if [[ $funcstack[1] == _clustermapctl ]]; then
  _clustermapctl "$@"
else
  compdef _clustermapctl clustermapctl
fi
""",
    "fish": r"""function __clustermapctl_complete
    set -l words (commandline -opc)
    set -l current (commandline -ct)
    set -l candidates ($words[1] __complete $words[2..] "$current" 2>/dev/null)
    if test "$candidates" = :file
        __fish_complete_path "$current"
    else
        string join \n -- $candidates
    end
end
complete -c clustermapctl -f -a '(__clustermapctl_complete)'
""",
}


def get_script(invocation: Invocation) -> dict[str, str]:
    return {"script": SCRIPTS[invocation.options.shell]}
