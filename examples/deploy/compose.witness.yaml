# Runs a witness of the network whose network.json is $TROTH_NETWORK, with the key in $TROTH_KEY. See docs/deploying.md.

name: troth-witness

services:
  witness:
    build:
      context: ../..
      dockerfile: examples/deploy/Dockerfile
    command: [witness, /home/troth/witness, --network, /network.json, --key, /witness.key]
    volumes:
      - ${TROTH_NETWORK:?give the path of network.json}:/network.json:ro
      - ${TROTH_KEY:?give the path of the key}:/witness.key:ro
      - home:/home/troth
    restart: unless-stopped
    cap_drop: [ALL]

volumes:
  home:
