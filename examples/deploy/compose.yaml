# Runs the validator whose folder is $TROTH_SERVER, and the publisher whose folder is $TROTH_PUBLISHER. User 1000 must own both.
# An operator who is no publisher runs `up validator`. See docs/deploying.md.

services:
  validator:
    build:
      context: ../..
      dockerfile: examples/deploy/Dockerfile
    # The server then sees its clients' own addresses, by which it shares its time, and its metrics stay on loopback.
    network_mode: host
    volumes:
      - ${TROTH_SERVER:?give the path of the validator's folder}:/server
      # The validator's note of its last start is kept here. See docs/restoring.md.
      - home:/home/troth
      # The copy of its vote record is kept here. A container's own is emptied at each restart, which would count as a reboot.
      - /dev/shm:/dev/shm
    restart: unless-stopped
    stop_grace_period: 90s
    ulimits:
      nofile: 70000
      # This allows a niceness of -10, so that a validator that is behind catches up even on busy cores.
      nice: 30
    cap_drop: [ALL]

  publisher:
    build:
      context: ../..
      dockerfile: examples/deploy/Dockerfile
    # Serve public/network.json beside the app.
    command: cluster publish /publisher/public/network.json --key /publisher/key --listen 0.0.0.0:7449
    network_mode: host
    volumes:
      - ${TROTH_PUBLISHER:-./publisher}:/publisher
    restart: unless-stopped
    cap_drop: [ALL]

volumes:
  home:
