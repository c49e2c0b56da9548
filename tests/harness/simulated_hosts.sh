#!/usr/bin/env bash
# Replaces the commands with which the runbooks administer machines, so that they run without privileges.
# A host is a loopback address and the directory $HOSTS_DIRECTORY/ADDRESS. A package is a file that holds the path of a
# program. Each host runs one unit, whose process id is in its file `pid`.

ssh() (
  cd "$HOSTS_DIRECTORY/$1" || exit
  shift
  eval "${*//\/var\/lib\/clustermap/$PWD}"
)

scp() { cp "$1" "$HOSTS_DIRECTORY/${2/://}"; }

sudo() {
  [[ $1 != -u ]] || shift 2
  "$@"
}

chown() { test -e "$2"; }

apt-get() {
  [[ $1 == install && $PWD == "$HOSTS_DIRECTORY"/* ]] || return 0
  mkdir -p member relay agent
  ln -sf "$(<"${!#}")" program
  [[ ! -e pid ]] || systemctl restart "$(<unit)"
}

start_unit() {
  local arguments=(run --config member/config.toml)
  case $1 in
    clustermap-relay) arguments=(relay --config relay/config.toml) ;;
    clustermap-agent)
      arguments=(--config agent/client.toml --key agent/key.pem --state-dir agent --socket agent/agent.sock
        --host "$(sed -n 's/^AGENT_HOST=//p' agent/environment)")
      ;;
  esac
  setsid "$(readlink program)" "${arguments[@]}" </dev/null >>log 2>&1 &
  echo $! >pid
  echo "$1" >unit
}

stop_unit() {
  kill "$(<pid)"
  while pgrep --pgroup "$(<pid)" --runstates D,R,S >/dev/null; do sleep 0.05; done
  rm pid
}

systemctl() {
  case ${*:1:$#-1} in
    enable) touch enabled ;;
    'is-active --quiet') [[ -e pid ]] ;;
    start) [[ -e pid ]] || start_unit "$2" ;;
    'enable --now') touch enabled && systemctl start "$3" ;;
    stop) stop_unit ;;
    'disable --now') rm -f enabled && { [[ ! -e pid ]] || stop_unit; } ;;
    restart) { [[ ! -e pid ]] || stop_unit; } && start_unit "$2" ;;
    *) return 2 ;;
  esac
}

reboot_host() {
  [[ ! -e pid ]] || stop_unit
  [[ ! -e enabled ]] || start_unit "$(<unit)"
}
