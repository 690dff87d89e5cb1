"""The virtual network passes messages as objects, so it cannot find one that does not encode."""

import numpy as np
import pytest

from cellvpp.codec import ENCODER, NARROWING_ENCODER, create_decoder
from cellvpp.protocol.entries import Metered
from cellvpp.protocol.gateway_frames import FieldFrame, GatewayFrame, HeadFrame
from cellvpp.protocol.messages import NodeMessage
from cellvpp.runtime.transport.framing import HEADER, encode_frames
from cellvpp.simulator.virtual.network import Network
from cellvpp.simulator.virtual.seeds.runner import run_seed


@pytest.mark.parametrize("encoder", [ENCODER, NARROWING_ENCODER])
def test_entry_with_numpy_scalars_can_be_applied(encoder):
    entry = Metered(np.int64(7), np.float64(1.5), np.float32(2.5), np.float64(1))
    assert create_decoder(Metered).decode(encoder.encode(entry)) == Metered(7, 1.5, 2.5, 1.0)


@pytest.mark.parametrize("seed", [1, 2])
def test_every_message_of_a_seed_can_be_encoded_and_decoded(seed, monkeypatch):
    frame_decoder, node_decoder = map(create_decoder, (HeadFrame | FieldFrame, NodeMessage))
    send_packet, message_types, errors = Network.send_packet, set(), []

    def check_and_send(network, packet):
        decoder = frame_decoder if isinstance(packet.message, GatewayFrame) else node_decoder
        try:
            message_types.add(type(decoder.decode(encode_frames([packet.message])[HEADER.size :])))
        except Exception as error:
            errors.append(f"{type(packet.message).__name__}: {error!r}")
        send_packet(network, packet)

    monkeypatch.setattr(Network, "send_packet", check_and_send)
    run_seed(seed)

    assert not errors
    assert len(message_types) > 20
