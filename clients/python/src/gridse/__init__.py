"""Client for the gridse state estimator."""

from .client import Client
from .errors import GridseError, NotFoundError, RequestError, UnavailableError
from .frames import Frame, SensorTable, encode_frame
from .results import (
    Alarm,
    AlarmList,
    Estimate,
    Expired,
    ModelActivation,
    Outcome,
    ProfileUpload,
    Skip,
    Study,
    TopologyChange,
)
from .subscription import Subscription

__all__ = [
    "Alarm",
    "AlarmList",
    "Client",
    "Estimate",
    "Expired",
    "Frame",
    "GridseError",
    "ModelActivation",
    "NotFoundError",
    "Outcome",
    "ProfileUpload",
    "RequestError",
    "SensorTable",
    "Skip",
    "Study",
    "Subscription",
    "TopologyChange",
    "UnavailableError",
    "encode_frame",
]
