// Survival curves with their 95% bands. The table below the figure has the same numbers.
// Colours are attributes, so that the downloaded image needs no stylesheet.

import { createButton, createElement, downloadFile } from "../ui/dom.js";
import { wrapText } from "../ui/figure.js";
import { formatNumber, getTicks } from "../ui/format.js";

const [WIDTH, HEIGHT] = [720, 360];
const PLOT = { left: 72, right: WIDTH - 24, top: 40, bottom: HEIGHT - 52 };
const [CAPTION_MARGIN, CAPTION_LINE_HEIGHT] = [12, 18];
const INTERPOLATION_NOTE = "(estimated at these days only; straight lines join them)";
const SERIES_STYLES = [{ stroke: "#0d9488" }, { stroke: "#d9730d", "stroke-dasharray": "7 4" }];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children.flat(Infinity));
  return shape;
}

function createText(x, y, text, anchor = "middle", attributes = {}) {
  const position = { x, y, "text-anchor": anchor, "dominant-baseline": "middle" };
  return createShape("text", { ...position, fill: "currentColor", ...attributes }, text);
}

function drawCurves({ labels, label_title, columns }) {
  const days = labels.map(Number);
  const series = Object.entries(columns)
    .filter(([, cells]) => cells[0].unit === "percent")
    .map(([title, cells]) => ({
      name: title.split(":")[0],
      points: cells.map((cell, index) => ({ ...cell, day: days[index] })),
    }));
  const lows = series.flatMap(({ points }) => points.map(({ low }) => low));
  const ticks = getTicks(Math.min(...lows, 99), 100, 5);
  const getX = (day) => PLOT.left + ((PLOT.right - PLOT.left) * day) / days.at(-1);
  const getY = (share) =>
    PLOT.bottom - ((PLOT.bottom - PLOT.top) * (share - ticks[0])) / (100 - ticks[0]);
  const listPoints = (points, name) => points.map((item) => `${getX(item.day)},${getY(item[name])}`);
  const drawSeries = ({ name, points }, index) => {
    const { stroke } = SERIES_STYLES[index];
    const line = { ...SERIES_STYLES[index], fill: "none", "stroke-width": 2.5 };
    const band = [...listPoints(points, "high"), ...listPoints(points, "low").reverse()];
    const estimated = points.filter(({ estimate }) => estimate !== null); // Others have a band.
    const legendX = PLOT.left + 130 * index;
    return [
      createShape("polygon", { points: band.join(" "), fill: stroke, opacity: 0.18 }),
      createShape("polyline", { ...line, points: listPoints(estimated, "estimate").join(" ") }),
      estimated.map(({ day, estimate }) =>
        createShape("circle", { cx: getX(day), cy: getY(estimate), r: 3, fill: stroke }),
      ),
      createShape("path", { ...line, d: `M${legendX},16h28` }),
      createText(legendX + 36, 16, name, "start"),
    ];
  };
  const drawTick = (tick) => {
    const d = `M${PLOT.left},${getY(tick)}H${PLOT.right}`;
    return [
      createShape("path", { d, stroke: "currentColor", opacity: 0.15 }),
      createText(PLOT.left - 8, getY(tick), `${tick}%`, "end"),
    ];
  };
  const axisNote = ticks[0] > 0 ? `; the axis starts at ${ticks[0]}%` : "";
  const middleY = (PLOT.top + PLOT.bottom) / 2;
  return createShape(
    "svg",
    {
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": "Survival curve. The table below has its values.",
      "font-family": "system-ui, sans-serif",
      "font-size": 13,
    },
    ticks.map(drawTick),
    days.map((day) => createText(getX(day), PLOT.bottom + 16, formatNumber(day))),
    createText((PLOT.left + PLOT.right) / 2, HEIGHT - 12, `${label_title} ${INTERPOLATION_NOTE}`),
    createText(0, 0, "Without the outcome", "middle", {
      transform: `translate(12 ${middleY}) rotate(-90)`,
    }),
    createText(PLOT.right, 16, `Bands are 95% intervals${axisNote}`, "end"),
    series.map(drawSeries),
  );
}

function addCaptions(image, captions) {
  // XML cannot hold most control characters.
  const texts = captions.map((text) => text.replace(/\p{Cc}/gu, " "));
  const lines = texts.flatMap((text) => wrapText(text, WIDTH - 2 * CAPTION_MARGIN));
  const getY = (index) => HEIGHT + CAPTION_LINE_HEIGHT * (index + 1);
  image.append(...lines.map((line, index) => createText(CAPTION_MARGIN, getY(index), line, "start")));
  image.setAttribute("viewBox", `0 0 ${WIDTH} ${getY(lines.length)}`);
  return image;
}

/** `getCaptions()` returns the paragraphs below the downloaded image. */
export function renderCurves(table, getCaptions) {
  const image = drawCurves(table);
  const downloadImage = () => {
    const captioned = addCaptions(image.cloneNode(true), getCaptions());
    const text = new XMLSerializer().serializeToString(captioned);
    downloadFile("survival.svg", new Blob([text], { type: "image/svg+xml" }));
  };
  const button = createButton("Download image", downloadImage, "quiet");
  return createElement("figure.curves", {}, image, button);
}
