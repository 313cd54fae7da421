//! Draws a figure of four small charts as SVG.

use anyhow::Result;
use plotters::{
    coord::{
        Shift,
        ranged1d::{AsRangedCoord, ValueFormatter},
    },
    element::DashedPathElement,
    prelude::*,
};
use std::path::Path;
use troth_cli::show;

/// These can be told apart with any common kind of colour blindness.
pub const BLUE: RGBColor = RGBColor(0, 90, 160);
pub const PALE_BLUE: RGBColor = RGBColor(110, 185, 235);
pub const ORANGE: RGBColor = RGBColor(230, 150, 0);
pub const GREY: RGBColor = RGBColor(165, 165, 165);
const FAILURE: RGBColor = RGBColor(200, 30, 30);
const INK: RGBColor = RGBColor(60, 60, 60);
const GRID: RGBColor = RGBColor(232, 232, 232);
/// A line with no more points than this shows each of them.
const DOTS_MAX: usize = 20;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

pub struct Panel {
    title: &'static str,
    axis: &'static str,
    /// Waits have a target, and a logarithmic scale.
    target: Option<(f64, &'static str)>,
    lines: Vec<Line>,
}

pub struct Line {
    /// A line without a name is left out of the legend.
    pub name: &'static str,
    pub colour: RGBColor,
    /// A point with no value leaves a gap. An infinite one is a cross at the top.
    pub points: Vec<(f64, Option<f64>)>,
}

pub fn draw(path: &Path, title: &str, panels: &[Panel]) -> Result<()> {
    let page = SVGBackend::new(path, (1200, 760)).into_drawing_area();
    page.fill(&WHITE)?;
    page.draw_text(title, &font(24), (20, 14))?;
    let areas = page.margin(50, 6, 10, 10).split_evenly((panels.len() / 2, 2));
    panels.iter().zip(&areas).try_for_each(|(panel, area)| panel.draw(area))?;
    Ok(page.present()?)
}

impl Panel {
    pub fn of_waits(title: &'static str, axis: &'static str, target: (f64, &'static str), lines: Vec<Line>) -> Self {
        Self { title, axis, target: Some(target), lines }
    }

    pub fn of_rates(title: &'static str, axis: &'static str, lines: Vec<Line>) -> Self {
        Self { title, axis, target: None, lines }
    }

    fn draw(&self, area: &Area) -> Result<()> {
        self.draw_heading(area)?;
        let values = || self.points().filter_map(|(_, value)| value).filter(|value| value.is_finite());
        let Some((target, _)) = self.target else {
            let top = values().fold(10.0, f64::max) * 1.08;
            return self.draw_chart(area, 0.0..top, top);
        };
        let (least, most) = (values().fold(target / 2.0, f64::min), values().fold(target, f64::max));
        let (bottom, top) = ((least / 1.3).max(0.1), most * 1.8);
        let marks = (-1..7).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
        let marks = marks.filter(|mark| (bottom..top).contains(mark)).collect();
        self.draw_chart(area, (bottom..top).log_scale().with_key_points(marks), top)
    }

    fn draw_heading(&self, area: &Area) -> Result<()> {
        area.draw_text(self.title, &font(19), (10, 6))?;
        let mut x = 12;
        for Line { name, colour, .. } in self.lines.iter().filter(|line| !line.name.is_empty()) {
            area.draw(&PathElement::new([(x, 39), (x + 18, 39)], colour.stroke_width(3)))?;
            area.draw_text(name, &font(15), (x + 24, 34))?;
            x += 38 + 7 * name.len() as i32;
        }
        if let Some((_, name)) = self.target {
            area.draw(&DashedPathElement::new([(x, 39), (x + 18, 39)], 5, 2, INK))?;
            area.draw_text(name, &font(15), (x + 24, 34))?;
        }
        if self.points().any(|(_, value)| value.is_some_and(f64::is_infinite)) {
            area.draw(&Cross::new((450, 12), 3, FAILURE.stroke_width(2)))?;
            area.draw_text("over 1% failed", &font(15), (460, 7))?;
        }
        Ok(())
    }

    fn draw_chart<Y>(&self, area: &Area, scale: Y, top: f64) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let right = self.points().map(|(x, _)| x).fold(1.0, f64::max) * 1.02;
        let mut chart = ChartBuilder::on(area);
        chart.margin_top(54).margin_right(24).margin_bottom(8).x_label_area_size(42).y_label_area_size(70);
        let mut chart = chart.build_cartesian_2d(0.0..right, scale)?;
        let mut mesh = chart.configure_mesh();
        mesh.x_desc(self.axis).x_labels(8).y_labels(8).x_label_formatter(&label).y_label_formatter(&label);
        mesh.label_style(font(15))
            .axis_style(GREY)
            .bold_line_style(GRID)
            .light_line_style(TRANSPARENT)
            .max_light_lines(0)
            .draw()?;

        for Line { colour, points, .. } in &self.lines {
            let finite = |&(x, value): &(f64, Option<f64>)| Some((x, value.filter(|value| value.is_finite())?));
            for run in points.split(|point| finite(point).is_none()).filter(|run| !run.is_empty()) {
                let dot = if points.len() <= DOTS_MAX || run.len() == 1 { 3 } else { 0 };
                let line = LineSeries::new(run.iter().filter_map(finite), colour.filled().stroke_width(2));
                chart.draw_series(line.point_size(dot))?;
            }
        }
        let failures = self.points().filter(|(_, value)| value.is_some_and(f64::is_infinite));
        chart.draw_series(failures.map(|(x, _)| Cross::new((x, top), 3, FAILURE.stroke_width(2))))?;
        if let Some((target, _)) = self.target {
            chart.draw_series(DashedLineSeries::new([(0.0, target), (right, target)], 5, 4, INK.into()))?;
        }
        Ok(())
    }

    fn points(&self) -> impl Iterator<Item = (f64, Option<f64>)> {
        self.lines.iter().flat_map(|line| line.points.iter().copied())
    }
}

fn font(size: u32) -> TextStyle<'static> {
    ("sans-serif", size).into_font().color(&INK)
}

fn label(&value: &f64) -> String {
    if value.fract() == 0.0 { show::number(value as u64) } else { format!("{value:.1}") }
}
