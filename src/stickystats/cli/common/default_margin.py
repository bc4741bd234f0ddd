"""The text form of a dataset's default margin."""

from stickystats.privacy.default_margin import COUNTS_PER_QUOTA, DefaultMargin


def format_default_margin(default: DefaultMargin, unit: str) -> str:
    if default.margin is None:
        return (
            f"Default margin: the finest at which the default quota buys {COUNTS_PER_QUOTA} "
            "counts. `network status` shows it once sites have budgets."
        )
    text = f"Default margin: ±{default.margin:,}{' (automatic)' if default.is_automatic else ''}."
    if default.cost is None:
        return text
    text += f" A count costs {unit} {default.cost}"
    if default.pooled_cost is not None:
        text += f" ({default.pooled_cost} with pooled output)"
    text += f".\nThe smallest site budget buys {default.counts_per_budget:,} such counts"
    if default.counts_per_quota is not None:
        text += f", and the default quota {default.counts_per_quota:,}"
    return f"{text}."
