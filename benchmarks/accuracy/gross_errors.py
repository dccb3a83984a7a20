"""Compares the RMS error with 2% of the sensors grossly wrong with that of centralized WLS given only the good ones."""

from error_ratio import Variant, measure_variant
from harness import create_preset_parser, report_and_exit

# A gross error in a reading that nothing can check goes undetected, so some nodes are necessarily wrong.
GROSS_ERRORS = Variant("gross-errors", ("--gross-errors=0.02",), max_ratio=1.25, max_outlier_share=5e-4)

if __name__ == "__main__":
    options = create_preset_parser(__doc__, seed_count=10, snapshot_count=3).parse_args()
    report_and_exit(measure_variant(GROSS_ERRORS, options))
